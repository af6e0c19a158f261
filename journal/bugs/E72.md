# E72: a primary whose monotonic clock gains expires a hold early

**Status:** fixed

**How it showed.** In the review of [E68](E68.md), in the simulator. All six wall clocks were right, and the primary's monotonic clock gained 400 ms. A hold expired before its timeout.
A time service that slews a clock moves the monotonic clock too, so this is one wrong clock, and the guarantee allows two.

**Cause.** The primary advanced its readings of all its peers' clocks by its own monotonic clock, for up to 2 s.

**Fix.** A lower reading is used as it was read.

**Test.** `a_primary_whose_monotonic_clock_gains_expires_no_hold_early`

**Cost.** A hold expires up to one gossip period (100 ms) later.

**Review.** 150 random histories, with four to six replicas up and gains and steps in both clocks of two machines, expired no hold early, and none over 3 s late.
