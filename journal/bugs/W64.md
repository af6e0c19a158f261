# W64: machines that joined while no store recorded them are left behind in a cold start

**Status:** fixed

**Found by** an independent test of moves on real processes, by a model.

**How it shows.** A cluster is rolled back to 0.4.0, three machines are replaced, and it is upgraded with all replicas stopped. Nothing serves. The same follows if every store was down while they joined.

**Cause.** The stores' latest homes are the replaced machines', and the new disks have no token. Machines that the cluster left before it was upgraded look the same.

**Considered.** Letting a disk with no note claim would let those machines, and a second site with the same plan, take over a stopped cluster. A wait is the lesser harm.

**Fixed later.** Homes are gone. A member is its machine, and the [anchors](../anchors.md) need no record of a machine that joined while they were down.

**Test.** `a_machine_that_joined_while_the_stores_were_down_counts_in_a_cold_start`

**Tried again.** A replica could take its member back if three peers in its view are at home, as a serving one does. But two sites can each hold three homes, and both would then qualify at once.
Only the pause after a claim would keep them from both serving, so that was rejected. One or two such machines rejoin once the others serve, and more need `mendlog recover`.
