# S523: the rule against undoing a restore misses a damaged log, and stops an ordinary recovery

**Status:** fixed

**Found by** an independent review of the second fix of [S430](S430.md), by a model, which showed each form once on real processes.

**How it showed.** With one bit flipped in the later incarnation's last archived block, an undo was not refused. And `recover` was refused, with a false reason, on a ledger that had once been restored, because a deposed primary had an uncommitted tail.

**Cause.** The rule guessed from blocks' views which of the plan's losses were another incarnation's. That was the second design in a row to fail in this place.

**Fix.** The rule applies only if the operator has named a log, so no plan that names none can be refused. A loss belongs to the incarnation of the store's prefix or the disk that has it, whether or not it can be read.
A rival that cannot be read counts as having served.

**Test.** `an_undo_is_refused_although_the_later_logs_last_block_is_damaged` and `a_deposed_primarys_tail_does_not_stop_the_recovery_of_a_restored_ledger`

**Cost.** An undo needs `--bring-back` if the later log is damaged, even if its cluster never served.
