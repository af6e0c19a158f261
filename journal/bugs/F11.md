# F11: a store that has lost most of its objects is refilled only at the scrub's pace

**Status:** open, untouched

**How it showed.** The ten-minute run at 150,000 a second failed its verdict *repaired*, at 24724991. Nine minutes after the load ended, one of the two stores still lacked
parts of 102 epochs. The other store was whole, and every other verdict held.

**Cause.** A store that is seen to be empty is refilled with many uploads at once. One that keeps its identity and markers is mended only by the scrub, one step at a time and at
4 MB a second for each replica, even after the scrub has found that nearly everything is missing. The logs show the scrub repairing at that pace for eight minutes. The lab probably
caused that state by deleting the store's files one by one while the replicas were already refilling it. That part is inferred: the store was not kept.

**Fix.** None was tried, because the product code had had its last check. The scrub could drop its limit for as long as it finds objects missing.
To avoid the wait, put a new, empty store in the damaged one's place.

**Test.** `known_bug_f11_a_bucket_that_has_lost_its_tables_is_filled_as_fast_as_an_emptied_one`

**Cost.** None.
