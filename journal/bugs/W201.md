# W201: payments that are merged into a store in use only raise an alarm

**Status:** fixed

**Found by** an independent test of the fixes, by a model.

**How it showed.** Old disks started beside a backup of their store. The real store's objects, with later payments, were then copied into the backup. The status said `forked`, but the cluster went on without those payments until its next cold start. This is the rest of [W83](W83.md).

**Cause.** The store still has the mark of its comparison, so a second log there counts as a copy's uploads.

**At first.** None is possible while a copy may not stop the real cluster. In one history the other log is the real one, and was merged in. In the other a staging copy wrote it. Both logs continue the same block under the same incarnation, and the store has the same bytes.

Halting for any other log was built for W83, and [undone](../checked-stores.md#the-mark): eleven tests failed, most of which exist so that a staging copy cannot stop production.

**Fixed later.** With machine IDs and [anchors](../anchors.md), a copy cannot serve, so a second log is proof of a fault. From level 6 it halts a running cluster.

**Test.** `payments_that_are_merged_into_a_store_in_use_halt_the_cluster`

**Cost.** None.
