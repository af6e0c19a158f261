# W120: the operator's TOO_OLD leads to the bank's payment for only one window

**Status:** fixed

**Found by** an independent test of the fixes, by a model.

**How it showed.** The operator resolved a lost repeat a window later. Its search found only `TOO_OLD`, so it paid under a new ID.

**Cause.** The search learned the bank from the operator's own key, which had been forgotten.

**Fix.** A repeat key names the bank for good. [The design](../shared-ids.md) has the options.

**Test.** `the_operator_finds_a_banks_payment_long_after_it_has_repeated_it`

**Cost.** As for [W125](W125.md).
