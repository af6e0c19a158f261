# U37: a bank reads the attachment of the operator's refused transfer

**Status:** fixed

**Found by** an independent test on real processes, by a model.

**How it showed.** A look-up gave the debited bank the case note of a refused recovery, and showed `NEEDS_APPROVAL`. Its feed hid both.

**Cause.** The look-up put the attachment and the outcome back after redacting the entry, so that a repeat could be compared with it.

**Fix.** A look-up hides the attachment of a refusal, and the two outcomes of the two-person rule. The search for first outcomes reads the attachment itself, and returns no bytes.

**Test.** `a_bank_sees_neither_the_attachment_of_the_operators_refusal_nor_that_it_lacked_an_approval`.

**Cost, and what is left.** One more read for a bank's repeat of the operator's refused transfer. A bank that sends the very same attachment learns that it is the same.
