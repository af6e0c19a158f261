# V15: a kept refusal meets the restored limit of undated IDs

**Status:** fixed

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** A restore cut off a raise of `undated-ids`, and a refusal after it. The plan counted that refusal as kept, but its retry was paid.

**Cause.** The restored ledger gave it `TOO_MANY_UNDATED_IDS`, which leaves an ID unused.

**Fix.** From level 5 the limit does not apply while the ledger is closed, when only a plan logs transfers.

**Test.** `a_refusal_is_kept_although_its_sender_is_back_at_its_limit_of_undated_ids`

**Cost.** A sender can be over its limit by its kept refusals. Payments test one more flag.
