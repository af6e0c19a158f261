# W140: the operator's unchanged repeat is paid after the window

**Status:** fixed

**Found by** an independent test of the fixes, by a model.

**How it showed.** A bank with `id-with-date` paid a dated UETR. The operator sent it with no date, and was told that it was paid. After the window the same call paid again.

**Cause.** Since [W125](W125.md) no duplicate was kept, and the bank's key had been forgotten. The black-box model had the same rule.

**Fix.** The operator's duplicate keeps its own key for good if no date would refuse it. It does not point to the bank, as the repeat key does, so W125 stays fixed.

**Test.** `the_operators_undated_repeat_is_not_paid_when_the_bank_forgets_the_id`

**Cost.** A second kept key for each such repeat, under no limit. The operator can never use that ID for another leg.
