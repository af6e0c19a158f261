# B61: a restore to a point takes an abandoned recovery for the ledger, with no warning

**Status:** fixed

**How it showed.** Found by the random operator's steps, once they could abandon a recovery. It is a sibling of [B10](B10.md). `--to-time` named a moment
after the recovery's fork and before its first entry. The plan ended at the fork, lacked archived payments from before that time, and `--yes` took it.

**Cause.** Other incarnations were compared with the plan only as far as its cut. They can part just there, and still be within the target.

**Fix.** Their next block is compared too, if the target would keep any of it.

**Test.** `a_restore_to_a_time_warns_of_earlier_entries_that_an_abandoned_recovery_lacks`,
`no_copy_or_abandoned_recovery_makes_a_plan_lose_an_entry_without_a_warning`

**Cost.** One more part is read for each such incarnation.

**Review.** On real processes, with an abandoned recovery that had no proof, every plan warned or was refused: to the end, to a time, and to each position around the fork.
