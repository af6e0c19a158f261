# B62: a restore to a point keeps a copy's log, although the real disks were given

**Status:** fixed

**How it showed.** Found by the random operator's steps, once they could start a copy. It is a sibling of [B4](B4.md). The store held only the copy's
log, because the real cluster could not write to it. With `--to-position` or `--to-time` and the real disks in `--salvage`, the plan kept the copy's
payments in place of the real ones, with no warning.

**Cause.** A search that passed its target in the archive never compared the disks' log with it.

**Fix.** The disks' committed blocks on each side of the cut are compared with the plan's, and a difference is a warning. To keep the disks' log,
restore without `--archive`, if they have all the history.

**Test.** `a_restore_to_a_point_warns_if_the_salvaged_disks_have_another_log_than_the_store`,
`no_copy_or_abandoned_recovery_makes_a_plan_lose_an_entry_without_a_warning`

**Cost.** Two more parts are read.

**Review.** On real processes, with a copy's log in the store and one or three real disks, every plan warned: to the end, to a time, and to four positions after the fork.
