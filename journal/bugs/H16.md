# H16: an earlier cluster's addresses pass for those of a running one

**Status:** open, untouched

**How it showed.** A restored cluster ran without being able to write to its store. An undo needed no `--gone`, and both clusters then paid.
The steps are under fault 4 of [the third review](../results/2027-01-08-third-review-of-the-planner.md).

**Cause.** `Roster::addresses` drops each record's incarnation, so refused connections at the first cluster's addresses count for the second, which recorded none.

**Proposed fix, not tried.** Count a refusal only for the cluster that recorded the address, and need a majority of each that may have run.

**Test.** `known_bug_h16_an_earlier_clusters_addresses_do_not_show_that_a_later_one_has_stopped`

It has one replica, and never starts the restored one, which leaves the store the same.
