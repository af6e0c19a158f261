# W93: an ID that the operator used for other banks before the raise never gets an answer

**Status:** open

**Found by** an independent test of the fixes, by a model.

**How it showed.** The bank's payment was reported as unknown on every try. An import with such a line could not finish, and did not count the other lines of that request as paid.

**Cause.** The fix of [K26](K26.md) makes the ID a duplicate, and the bank may not see the entry that owns it.

**Fix.** None has been tried. The look-up could say that a hidden entry owns the ID. Undoing the fix of K26 would pay twice again, which is worse.

**Test.** `known_bug_w93_an_id_that_the_operator_used_for_other_banks_gets_an_answer`
