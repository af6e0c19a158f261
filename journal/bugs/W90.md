# W90: a restore keeps only the refusals of its target's epoch

**Status:** fixed

**Found by** an independent test of the fixes, by a model.

**How it showed.** A refusal two epochs after the target was not kept, and its retry was paid.

**Cause.** The fix of [K30](K30.md) replayed the planner's chain, which can stop at the end of that epoch.

**Fix.** It replays to the end of the chosen log, at the cost of one more walk of that log.

**Test.** `a_restore_keeps_a_refusal_from_epochs_after_its_target`
