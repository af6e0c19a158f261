# S611: a transfer that was paid in another chain is called provisional

**Status:** fixed

**Found by** an independent test under load, as a lead, and then by the property test of answers. Models wrote both.

**How it showed.** A paid transfer was sent or checked again with another link. It was told `PROVISIONAL`, which says that it has not been paid, and which has a command send it.

**Cause.** A use with another `linked` flag counted as a different transfer. And a write's provisional mark overrode even a conflict with its own payment.

**Fix.** Whether a transfer was paid no longer depends on its chain. A conflict names that payment before any other use. If the conflict is not final, the answer is in doubt.

**Test.** `a_transfer_that_was_paid_in_another_chain_is_never_provisional`.

**Cost, and what is left.** None.
