# W275: a plan from old copies still passes for current beside a lone replica's right disk

**Status:** fixed

**Found by** a run of fresh seeds, by a model.

**How it showed.** In disaster seed 1000000007012989 of one replica, a plan was made from old copies of the disk and of both stores. Given the right sources, it still counted as current, and would have dropped a block that it did not list. The seed fails on b4e38df5 too.

**Cause.** No entry was at risk. The seed had itself recovered the cluster from the state that the old copies held, and had paid nothing afterwards. The same
sources gave the same incarnation, so the "old" plan was, byte for byte, the plan that had been carried out. A trace of the check showed:

| | Head | Entries |
|---|---|---|
| The plan keeps | 3 blocks, position 6 | |
| The three blocks called lost | 4, 5 and 6 blocks, all of the plan's first view | `Restored` with the plan's own incarnation, `GaveUp`, `Open`, and two `RecordStore` |
| The plan's own log ends at | 6 blocks, position 11, with the hash of the last of those | |

The same history was run on one real replica of 0.5.0 with two stores, with one payment after the recovery. The old copies gave the same token and incarnation.
On the right sources that plan was refused, for "replica 0: positions 5 to 10", and the payment was still there afterwards.

**Fix.** A review proposed to leave a plan's own blocks out of the check. That was not needed. The real fault was that two plans could be one incarnation, and
[each now draws a nonce](../plan-nonce.md). The old plan is then another plan, and is refused. The check and the seed are unchanged, and the seed fails again if the nonce is left out.

**Test.** `a_plan_from_old_copies_is_refused_beside_the_right_disk_of_a_lone_replica`, `plans_from_copies_of_one_disk_make_different_incarnations`
