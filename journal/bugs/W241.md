# W241: an empty machine enforces a denial that a restore has undone

**Status:** open

**Found by** an independent test of the fixes, by a model.

**How it showed.** A restore onto the same machines undid the denials of two replicas' certificates. The two machines that started on empty directories went on refusing those replicas, heard from too few others to rebuild, and left the cluster on four of six. 0.4.0 served.

**Cause.** [V25](V25.md)'s fix forgets the remembered denials once the plan's log has been applied, which an empty replica cannot do until it has heard from enough holders.

**Fix.** None. Forgetting as soon as a peer names a later plan was considered, but it would let a stolen key in while the log loads, which is what [K46](K46.md) stopped. The peers would have to send their denials first. Deleting the machine's file of denials ends the wait.

**Considered again.** Only the bar for joining is in the way: three members must answer, and here two may. Once it had joined, [V26](V26.md)'s fix would give it a primary that it accepts.
It could count the members that those two say they hear. That was not built, because one replica of another cluster, at a mistyped address, could then recruit an empty machine.

**Test.** `known_bug_w241_an_empty_machine_forgets_a_denial_that_a_restore_has_undone`
