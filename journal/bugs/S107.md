# S107: a payment that a restore kept is fenced, and gets no first outcome

**Status:** fixed

**Found by** an independent test on real processes, by a model.

**How it showed.** A bank sent a payment again in a new request after a restore, and got `FAILED_PRECONDITION` although the ledger had it. Nor did `mendlog status` show the incarnation once the ledger was open.

**Cause.** The fence judged only by dates.

**Fix.** The replica looks the fenced transfers up, and lets the request through if the ledger is sure to refuse them all as repeats. One with another date stays fenced, since its first use could leave the window before it is logged. The status has a line for the incarnation.

**Test.** `a_transfer_that_the_restore_kept_passes_the_fence_and_gets_its_first_outcome`

**Cost.** A look-up for each fenced request.
