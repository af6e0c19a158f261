# Z8: the manual's rule for duplicates contradicted the clients

**Status:** fixed

**Found by** a review of the manual, by a model.

**How it showed.** A payment was repeated with a new date. The command said that it was already paid, and a client that followed the manual reported a conflict.

**Cause.** The comparison was written five times, and the manual's included the date.

**Fix.** [The replica makes the comparison](../first-outcomes.md), and the manual says how to read its answer.

**Test.** `one_json_call_says_what_became_of_each_repeat_and_tells_other_banks_nothing`, `test_a_bank_that_crashes_at_any_point_learns_each_outcome_from_sending_it_again`
