# W125: the operator's kept duplicate gives an older use's refusal

**Status:** fixed

**Found by** an independent test of the fixes, by a model.

**How it showed.** A bank with `id-with-date` paid an ID that had once been refused. The operator's repeat got the old refusal, so it paid under a new ID.

**Cause.** The fix of [U10](U10.md) kept the duplicate for good, and followed it only to an earlier entry.

**Fix.** No duplicate points to a bank. The operator's look-up is the debited bank's. [The design](../shared-ids.md) has the options.

**Test.** `the_operators_repeat_gets_the_banks_present_use_of_an_id`

**Cost.** A kept key for each such repeat, and two more look-ups for each of the operator's transfers over TLS.
