# W275: a plan from old copies still passes for current beside a lone replica's right disk

**Status:** open

**Found by** a run of fresh seeds, by a model.

**How it showed.** In disaster seed 1000000007012989 of one replica, a plan was made from old copies of the disk and of both stores. Given the right sources, it still counted as current, and would have dropped a block that it did not list. The seed fails on b4e38df5 too.

**Cause.** Not diagnosed.

**Fix.** None was tried: it was found after the last change to the product.

**Test.** `known_bug_w275_a_plan_from_old_copies_is_refused_beside_the_right_disk_of_a_lone_replica`
