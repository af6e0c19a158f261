# B92: a copy that wrote to the store and was then recovered hides the real log

**Status:** fixed

**How it showed.** Found in review, with no damage at all. A copy wrote a longer log than the real one to the store, which the real cluster recorded. The copy was then
recovered, and ended an epoch. A restore kept the copy's log with no warning, and `archive verify` passed.

**Cause.** The earlier incarnation was compared only where its longest log ends, and that was the copy's. Its record of the fork was not read.

**Fix.** A plan warns of any other incarnation that has such a record, in a store that does not call it superseded. `archive verify` fails.

**Test.** `a_copy_that_was_recovered_after_it_wrote_to_the_store_does_not_hide_the_real_log`

**Cost.** The same happens if it was the real cluster that was recovered, until the forked store is replaced.

**Review.** Held with the record. Without it, it failed: [B99](B99.md).
