# V23: a restore to a position still calls a refilled store not read

**Status:** fixed

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** A store was emptied and filled again before the target, or twice after it. The plan listed it both as read and as not read, and went on only with a false `--gone`.

**Cause.** The census collects every store ID that a source with losses has ever recorded. [V5](V5.md)'s fix excused only the one that was on record at the target.

**Fix.** It excuses every ID that the uncut log once recorded at that name, if that log ends with the ID that the store has now. An ID that only another branch records is still listed.

**Test.** `a_store_that_was_filled_again_counts_as_read_wherever_the_target_is`

**Cost.** A plan that meets such an ID reads the log after the newest checkpoint once more.
