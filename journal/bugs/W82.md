# W82: entries that `open` gave up at level 3 halt the ledger after the raise

**Status:** fixed

**Found by** an independent test of the fixes for stores, by a model.

**How it showed.** At level 3 an operator confirmed the loss of 20 payments that the plan had not seen. After the raise, the first power cut halted the cluster for them.

**Cause.** That level cannot log the decision, and [W50](W50.md)'s fix stopped trusting the plan's mark at the raise.

**Fix.** The mark still counts for an incarnation that logged no entry of level 4 in its plan, or before it opened. Going by the level at which the ledger was founded was rejected, since every older ledger would have kept W50.

**Test.** `entries_that_were_given_up_by_an_opening_below_level_4_halt_no_start_after_the_raise` (deleted in 5f67beb5)

**Cost.** Such an incarnation does not halt for entries that reach a marked store later. `archive verify` reports them.
