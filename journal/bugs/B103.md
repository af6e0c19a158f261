# B103: `restore --yes` takes a stopped replica for unreachable if its name has an IPv6 address too

**Status:** fixed

**How it showed.** Found in review of [B3](B3.md)'s new refusal. A name had two addresses. The first refused the connection, and this machine could not use the second.
The replica counted as unreachable, so a script could not restore.

**Cause.** Only the error from the last address was looked at.

**Fix.** A refusal from any of them counts.

**Test.** `a_refusal_counts_although_the_name_has_another_address_that_cannot_be_used`

**Cost.** None.

**Review.** Read. Nothing was found.
