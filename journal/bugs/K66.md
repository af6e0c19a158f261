# K66: a clock before 1970 aborts a replica that has TLS

**Status:** open

**Found by** a review of the known limits, by a model.

**How it shows.** With TLS and a clock that is faked to 1960, a replica panics as it starts. Without TLS, a lone replica started in 1927, 1960 and 99,961. Linux refuses to set such a clock.

**Cause.** `rustls-pki-types` panics when it reads a time before 1970.

**A fix, not yet tried.** Give TLS a clamped time, or refuse to start and say why.

**Test.** `known_bug_k66_a_replica_whose_clock_is_before_1970_serves_or_says_why_not`
