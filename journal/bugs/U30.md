# U30: a payee's gateway accepts after a restore what it had rejected as malformed

**Status:** fixed

**Found by** an independent test of the clients and gateways, by a model.

**How it showed.** The payee lacked the payer's BIC, and rejected with `FF01`. The BIC was added, and the payer paid under a new UETR. A restore gave up the void, and the first payment was then accepted too.

**Cause.** Only rejections by screening were recorded.

**Fix.** Every rejection is recorded before it is sent.

**Test.** `test_a_payment_that_could_not_be_checked_stays_rejected_after_a_restore`

# U30 (0.6.0): a longer period for returns never applied to loaded payments

**Status:** fixed

An independent test of 0.6.0 found it. With `return-days` set to 180 on an empty ledger, the return of a loaded payment of 60 days ago was refused as too old.

A change of the period first closes all times that the old period had passed, because their totals are forgotten. That closed everything over 30 days old, before any payment existed.

From level 7 nothing is closed while the ledger can still load. No return has run by then. Level 6 replays as it did.

Test: `a_period_for_returns_that_is_set_before_the_opening_covers_loaded_payments`.
