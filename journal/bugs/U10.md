# U10: after the window, the operator's own look-up misses a bank's payment

**Status:** fixed

**Found by** an independent test of the fixes, by a model.

**How it showed.** After `TOO_OLD` the search found no payment, so the operator paid under a new ID. `resolve` reported a conflict. A bank's search by time likewise misses what the operator paid for it before the raise (W94).

**Cause.** The bank's entry replaces only a duplicate that is in the window.

**Fix.** A search of the operator's own IDs follows its duplicate, or its `TOO_OLD` while that is remembered, to the debited bank's entry. A duplicate with a random ID is kept for good, so that it can be followed at any age. A bank's search also reads the operator's keys from before the raise. Giving the operator every bank's use of an ID was rejected, since that would bring back [N17](N17.md). So an operator that has never sent an ID must still name the bank, or no sender.

**Test.** `the_operators_own_look_up_finds_a_shared_id_after_the_window`

**Cost.** A second probe of the archive in each epoch, for such an ID of the operator's, and for a bank's search of the history before the raise. Kept duplicates count toward no limit, but each matches an ID of a bank's.

**Later.** This fix had bugs of its own, and [was replaced](../shared-ids.md).
