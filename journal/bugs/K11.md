# K11: standbys with a copy's disks serve its ledger

**Status:** fixed

**Found by** an independent test of the known losses on real processes, by a model.

**How it showed.** A rehearsal on copies of the voters' disks seated four standbys, which were left running. The first real voter to start took itself for retired, and served the copy's payment.

**Cause.** A later roster was believed from any member, unless three voters denied it. A running majority doubted nothing.

**Fix.** A voter that lacks the cold start before a roster takes it only from a holder of a seat in the roster that it knows. Members stop counting, even while they run, once every seat of an earlier roster denies that start.

**Test.** `four_standbys_that_a_rehearsal_seated_retire_no_voter_and_stop_serving`

**Cost.** A voter that slept through a cold start and a replacement waits for one of its old colleagues, or must be emptied.

**What is left.** Until all six voters are up, the standbys [cannot tell](../watermarks.md#what-cannot-be-told-apart) that they are a copy.
