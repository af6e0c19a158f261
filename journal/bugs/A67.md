# A67: a recovery without a proof closes an open ledger that has been idle since an earlier recovery

**Status:** fixed

**How it showed.** Seed 5104 of the operator's random steps. After a recovery with a proof, the cluster logged only a control. The next recovery had no proof,
and left the ledger closed until `mendlog open`. Its plan said so.

**Cause.** Only a payment or an `Open` showed that the ledger was open in a generation, and a recovery with a proof logs neither.

**Fix.** A ledger that was open stays so in a generation whose first block is not a `Restored` entry.

**Test.** `a_ledger_that_has_logged_only_controls_since_a_proven_recovery_stays_as_open_as_it_was`

**Cost.** None.

**Review.** Its test fails without the fix. In the simulator, a ledger stayed closed that was restored to the middle of a batch, or was restored and never started, and then
recovered with or without its superblocks. An open one stayed open through eleven recoveries. Nothing found.
