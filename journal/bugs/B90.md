# B90: a restore to a point keeps a copy's entry in the place of an acknowledged payment, with no warning

**Status:** fixed

**How it showed.** In seed 714000070000185 of the operator's steps. A copy of the cluster had written to the store. The real cluster acknowledged a
payment that did not reach the store, and stopped at once. `restore --to-position` with a real disk kept the copy's entry at that position.

**Cause.** A plan that reaches its target in the archive compared only what the disks knew to be committed. The last payments before a crash
are acknowledged before any superblock records that.

**Fix.** The rest of the disks' log is compared too. A difference there may also be an abandoned tail, so it has a warning of its own.

**Test.** `a_restore_to_a_point_warns_of_another_payment_that_no_salvaged_disk_knows_to_be_committed`

**Cost.** `--yes` refuses a restore to a point whose only salvaged disks are a deposed primary's, if the point lies after the start of its abandoned tail.

**Review.** Its test fails without it. One salvaged disk was tried with each of the last payments damaged, and with each as the target. Damage just at the target hid the
other log: [B93](B93.md).
