# K66: a clock before 1970 aborts a replica that has TLS

**Status:** fixed

**Found by** a review of the known limits, by a model.

**How it showed.** With TLS and a clock that was faked to 1960, a replica panicked as it started.

**Cause.** `rustls-pki-types` panics when it reads a time before 1970.

**Fix.** Every command first checks that the clock fits a timestamp, and otherwise says to correct it. A clamped time would only have made every certificate invalid. A running process is not covered, since Linux refuses to set such a clock.

**Test.** `a_replica_whose_clock_is_before_1970_serves_or_says_why_not`, which was an expected failure.

**Cost.** None.
