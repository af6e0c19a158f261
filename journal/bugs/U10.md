# U10: after the window, the operator's own look-up misses a bank's payment

**Status:** open

**Found by** an independent test of the fixes, by a model.

**How it showed.** After `TOO_OLD` the search found no payment, so the operator paid under a new ID. `resolve` reported a conflict. A bank's search by time likewise misses what the operator paid for it before the raise (W94).

**Cause.** The bank's entry replaces only a duplicate that is in the window.

**Fix.** None has been tried. Searches by time could follow a duplicate or `TOO_OLD` to the key of the debited bank.

**Test.** `known_bug_u10_the_operators_own_look_up_finds_a_shared_id_after_the_window`
