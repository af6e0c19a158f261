# U30: a payee's gateway accepts after a restore what it had rejected as malformed

**Status:** fixed

**Found by** an independent test of the clients and gateways, by a model.

**How it showed.** The payee lacked the payer's BIC, and rejected with `FF01`. The BIC was added, and the payer paid under a new UETR. A restore gave up the void, and the first payment was then accepted too.

**Cause.** Only rejections by screening were recorded.

**Fix.** Every rejection is recorded before it is sent.

**Test.** `test_a_payment_that_could_not_be_checked_stays_rejected_after_a_restore`
