# A4: one disk from a copy that has pruned replaces the real ledger

**Status:** fixed

**How it showed.** A staging copy had a later view, and had pruned the history in which the real log ended. One of its disks
became the primary, and five real replicas took its checkpoint. A forked disk was also overwritten by the real cluster while the
archive was down.

**Cause.** A hash that could not be read was taken for agreement, in the view change and again before a state transfer.

**Fix.** A voter whose commit point the candidate cannot check counts as empty. A checkpoint is taken only from a peer that has
confirmed our commit point. The status says who cannot check whom. The forked replica stops if three caught-up peers lack what it
has committed, or if all its peers are in an epoch that it has pruned and that the archive does not have. Random runs now mount
the disks of forked copies.

**Test.** `rule_17_a_pruned_copy_never_leads_and_accepting_the_real_log_ends_the_wait` (see also [S21](S21.md)),
`rule_17_a_forked_disk_that_has_pruned_stops_beside_running_replicas`,
`rule_17_a_forked_disk_from_below_the_floor_waits_while_the_archive_is_down`

**Cost.** Availability. A replica that stopped in history that all its peers have since pruned needed the archive to rejoin, until
[A32](A32.md) was fixed. A pruned copy's disk can hold up a cold start ([A14](A14.md)).

**Review.** Both scripts pass. The fix kept a real replica out while the archive was down, and a guarantee had been weakened to
say so. The guarantee is back as it was, and that bug is A32.
