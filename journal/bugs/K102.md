# K102: a restarted replica acks before it holds the committed log

**Status:** fixed

**Found by** a review of the promises, by a model. It was a deliberate shortcut: see [skipping ahead](../skipping-ahead.md).

**How it showed.** By reading. A restarted replica skipped committed entries if three peers' gossip said that they held them. Gossip is stale, and cannot show damage that has yet to be found.

**Cause.** The shortcut kept a failover under 500 ms, and the promise that a replica catches up before it votes had been weakened to allow it.

**Fix.** Only a replica that has been whole since it started may skip. The excuse for a gap is deleted.

A full disk still counts without its checkpoint, as at bd276b04, because reads must continue however full the disks are. That had the same hole: once it had room again, it acked payments before it had filled its gap.
It now withholds its acks until it is whole. Two other ways were rejected. Making it suspect again would turn the next view change of three replicas into a cold start.
Refusing new batches would have let it fall behind, and take one checkpoint after another.

**Test.** `a_restarted_backup_skips_nothing_although_three_others_hold_it`, `a_failover_waits_for_a_restarted_backups_checkpoint` and
`a_restarted_backup_that_counted_while_it_was_full_acks_no_payment_without_its_checkpoint`.

**Cost.** A failover that needs a restarted replica lasts as long as its catch-up. In the simulator, with 2,600 blocks missed and slow disks, the pause is 502 ms in one site and 797 ms between sites 20 ms apart.
A replica that has only lagged takes 138 and 220 ms. The pause grows with the absence: on real processes, before the shortcut existed, it was 3.7 s for 4.6 million entries.
