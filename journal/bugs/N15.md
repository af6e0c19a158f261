# N15: one caller's payment fails those merged with it

**Status:** fixed

**Found by** an independent test of the clients, by a model.

**How it showed.** At level 3, 757 of 1,000 plain payments failed beside ten that needed level 4. The command called such a refusal unknown for ever.

**Cause.** A request is refused whole, and the Rust client took every `Precondition` for doubt.

**Fix.** Until the ledger is known to have the level, payments that need it are merged only with each other. Splitting after the refusal was rejected: an unanswered copy could still run after a raise, and its parts would then be sent twice. Rust reports the refusal unless an attempt is unanswered.

**Test.** `payments_that_need_a_level_share_a_request_with_others_only_once_the_ledger_has_it` (deleted in 29550a5a), `a_refusal_for_the_level_is_final_unless_an_earlier_attempt_is_unanswered`, and a conformance case.

**Cost, and what is left.** Smaller requests for mixed traffic below level 4.
