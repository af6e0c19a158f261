# E43: a stale copy of the deny list lets a denied bank back in

**Status:** fixed

**How it showed.** In the review of E16. `last-deny-list` kept its old entries if the disk was full, or if the replica had restarted and not yet
joined a view. A restart with an unusable list would then forget the newer entries.

**Cause.** A failed write was only tried again, and nothing was written before the first view.

**Fix.** A copy that exists is kept current from the start. One that cannot be replaced is removed.

**Test.** `the_copy_of_the_deny_list_is_kept_current_during_an_outage` (deleted in 7cce5244), `a_copy_of_the_deny_list_that_cannot_be_replaced_is_removed` (deleted in 7cce5244)

**Cost.** A replica whose list changed while its disk was full needs a usable list to restart.

**Review.** A real replica was killed from 0 to 3 s after a denial had taken effect, and restarted with that line mistyped. The bank stayed out each time. The copy
is written by a thread that wakes every 500 ms, so by reading, a kill in that gap can leave a stale copy. The peers then supply the entry, as in [E44](E44.md).
A second review left that gap open: it leaves the same files as an edit that is made while the replica is down, which no earlier write could help.
