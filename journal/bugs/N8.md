# N8: a receipt gives a false reason for a missing approval

**Status:** fixed

**Found by** an independent test of the scheme's rules, by a model.

**How it showed.** The receipt of a control that got `NEEDS_APPROVAL` blamed the other bank's account.

**Cause.** A default arm masked every outcome that was not listed, in controls too.

**Fix.** Signed leaves cannot change, so such a receipt always has its opening, which proves the true outcome. That needs no new level, and mends the receipts of old entries too.

**Test.** `the_receipt_of_a_control_that_lacked_approval_proves_that_reason`.

**Cost, and what is left.** The receipt shows the operator's client ID. A bank still sees `COUNTERPARTY_UNAVAILABLE` for an operator's transfer that lacked approval, as the proto now says.
