# W121: the operator's late repeat of a dated UETR is forgotten

**Status:** fixed

**Found by** an independent test of the fixes, by a model.

**How it showed.** The operator was told that the UETR was paid. A window later its look-up said that there was no such transfer.

**Cause.** A duplicate with an old `created_at` was not kept.

**Fix.** A repeat key is kept whatever the dates. [The design](../shared-ids.md) has the options.

**Test.** `the_operator_finds_a_banks_payment_long_after_it_has_repeated_it`

**Cost.** As for [W125](W125.md).
