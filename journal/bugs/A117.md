# A117: `recover` gives up archived payments if the disks have committed as many others

**Status:** fixed

**How it showed.** In a fresh review of `recover`. All the disks were copies that had taken payments of their own, as old disks can before their store answers ([B40](B40.md)).
The store had the real payments in the same places. The plan passed its check against the archive.

**Cause.** Hashes were compared only if the archive's log went beyond the disks' commit point.

**Fix.** The archive's last block is compared with the disks' block in that place, wherever it is. If the surveys do not reach back that far, a disk on this machine is asked.

**Test.** `a_recovery_is_refused_if_the_archive_has_a_shorter_log_on_another_branch`

**Cost.** One more part is read from each store.

**Review.** Disks that had pruned that place passed: [A121](A121.md). A report from surveys alone cannot compare, but the machine of a disk that holds the log does.
