# V5: a restore to a position calls a store that it has read not read

**Status:** fixed

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** A store was emptied, and filled again under a new ID. A restore to before that listed it as not read, and asked for `--gone`.

**Cause.** The census took the stores' IDs from the log up to the cut.

**Fix.** It also reads the rest of the same log. An ID that this replaces, at the same name, by the one that the store now has is accounted for. With `--from-incarnation` the store is still listed, and rightly: it was filled again with the later incarnation's log only.

**Test.** `a_store_that_was_filled_again_after_the_target_counts_as_read`.

**Cost.** A restore to a position or a time reads the log after the newest checkpoint once more.
