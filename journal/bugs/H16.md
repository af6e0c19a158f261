# H16: an earlier cluster's addresses pass for those of a running one

**Status:** fixed

**How it showed.** A restored cluster ran without being able to write to its store. An undo needed no `--gone`, and both clusters then paid.
The steps are under fault 4 of [the third review](../results/2027-01-08-third-review-of-the-planner.md).

**Cause.** `Roster::addresses` drops each record's incarnation, so refused connections at the first cluster's addresses count for the second, which recorded none.

**Fix.** An address counts only for the incarnation that recorded it, and a majority of each listed cluster must have stopped. A bare number in `--gone` means the kept log's cluster. See [the census](../census.md).

**Test.** `an_earlier_clusters_addresses_do_not_show_that_a_later_one_has_stopped`
