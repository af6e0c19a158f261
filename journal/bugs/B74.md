# B74: a restore from two stores that hold different logs takes the first, with no warning

**Status:** fixed

**How it showed.** Found in review. A copy of the cluster wrote to one store while the real cluster could reach only the other. A restore from both kept the copy's log,
lacked five acknowledged payments that the second store held, and had no warning, so `--yes` would take it.

**Cause.** The second store was read only for what the first lacked. A replica records a fork only in a store that it can reach. `archive verify` checked each store alone.

**Fix.** A plan compares the stores where the shorter log ends. If they differ, it starts before the fork, reads both, and refuses until `--branch` names a log.
`archive verify` makes the same comparison.

**Test.** `a_restore_does_not_choose_between_two_stores_that_hold_different_logs`

**Cost.** A plan with two stores lists the end of each log once more, and reads up to 8 MiB more.

**Review.** Damage or one wrong read hid the fork ([B79](B79.md)), and so did a second incarnation ([B80](B80.md), [B81](B81.md)). One log in two stores gave no warning, with one of them
lagging, damaged, or without its log or tables. A second restore soon after one with `--branch` may ask for it again, and kept every payment.
