# W242: a withdrawal that is repeated after a restore closes another proposal

**Status:** fixed

**Found by** an independent test of the fixes, by a model.

**How it showed.** After a restore, another proposal had the position of one that had been withdrawn. The same command closed it, and exited with 0.

**Cause.** As in [U31](U31.md), the command named a proposal by its position alone.

**Fix.** `withdraw` takes `--incarnation` as `grant` does, through the same check.

**Test.** `a_grant_from_before_a_restore_runs_no_later_proposal`

**Cost.** Scripts that withdraw on a restored ledger need one more flag.
