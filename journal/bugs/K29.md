# K29: the receipt of a payment that was given up verifies

**Status:** fixed

**Found by** an independent test of the known limits on real processes, by a model.

**How it showed.** A bank added a restored log's keys to its list, and the old receipt still passed.

**Cause.** A list could have several origins, on purpose.

**Fix.** All three verifiers refuse a receipt if the list has another restored origin. Incarnations have no order, so the order of lines is not trusted.

**Test.** The vector "a receipt from before a restore, with the new keys added to the old".

**Cost, and what is left.** Old receipts need a list of their own. A verifier that has only the old keys cannot know of the restore, and nothing can fix that.
