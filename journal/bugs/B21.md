# B21: one lost origin object hides intact history

**Status:** fixed

**How it showed.** With incarnation 0's origin removed after a recovery, no pruned entry could be read. With a bit flipped in
a restored cluster's origin, a second restore offered to keep nothing.

**Cause.** Reads searched only the listed incarnations. An origin had no copy, and a probe never read it.

**Fix.** Reads also search the ancestors. A running cluster keeps a copy of its origin under its own prefix, readers fall
back on that, and each probe mends either from the other. If both are lost the probe finds the parent again.

**Test.** `history_is_found_under_an_ancestor_that_has_lost_its_origin`,
`a_damaged_origin_hides_nothing_from_a_restore_and_is_mended_by_its_cluster`

**Cost.** One more object, and two more requests in each probe of a restored or recovered cluster.

**Review.** The code was read, and the scripts were run again. Nothing was found.
