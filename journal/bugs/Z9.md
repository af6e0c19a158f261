# Z9: the manual's UETR is not a valid one

**Status:** fixed

**Found by** a review of the manual, by a model.

**How it showed.** `docs/instant-payments.md` made a UETR with `mendlog new-id`, which prints a version 7 UUID. ISO 20022 allows only version 4.

**Cause.** A firm hold needs a date, and the example took it from the ID.

**Fix.** The example takes a version 4 UUID from the kernel, and [names the hold by its date](../named-by-date.md).

**Test.** `the_manuals_instant_payment_is_named_by_its_date_and_counts_toward_no_limit`.
