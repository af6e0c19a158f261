# C13: the advice to send every payment again after a restore pays an invoice twice

**Status:** fixed

**How it showed.** A payment was refused and replaced under a new ID. A restore gave up both, the bank sent both again, and both
were accepted.

**Cause.** The documents called that safe. A refusal that is given up no longer holds its ID.

**Fix.** [A recipe](../../docs/clients.md#after-a-restore) says what to do with each kind of record, including holds, voids and
returns. The test reads its table, and follows it through a real restore.

**Test.** `a_bank_that_follows_the_recipe_after_a_restore_pays_each_invoice_once`

**Cost.** Banks must keep the outcome of each transfer, and not only the transfer.

**Review.** Its script passes. Running an import again would also send its refused lines, so the recipe now says to take them out.
