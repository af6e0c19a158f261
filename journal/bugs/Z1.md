# Z1: one slow disk among four stops every payment

**Status:** fixed

**Found by** a stress test of real processes, by a model.

**How it showed.** With two replicas down and flushes of 350 ms on one disk, none of 160 payments was answered, in 138 views. The status blamed no disk.

**Cause.** The primary resigned after six timeouts without a commit, although every other primary needed the same disk. Its back-off ended as soon as the next view's starting log committed.

**Fix.** Replicas report slow writes. Time in which every majority needs a busy disk counts toward no timeout of a primary or a candidate, and each status names the disk. See [slow-disks.md](../slow-disks.md).

**Test.** `crates/sim/tests/cluster/slow_disks.rs`. One liveness phase in four of the random runs now slows some disks of its core.

**Cost.** One new message in wire version 14, which is sent only while a disk is slow.
