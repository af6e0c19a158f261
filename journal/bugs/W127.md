# W127: a bank's own look-up misses a dated UETR that the operator paid before the raise

**Status:** fixed

**Found by** an independent test of the fixes, by a model.

**How it showed.** The bank's repeat got `TOO_OLD`, and `lookup --sender own` showed nothing else.

**Cause.** The replica reported only the time of the bank's own forgotten IDs, so the operator's was never searched.

**Fix.** It reports the time of every sender whose entries the search can find.

**Test.** `a_banks_repeat_finds_its_forgotten_payment_whoever_sent_it_and_whatever_the_operator_sent_since`

**Cost.** A bank's search for a random ID also covers the time in which the operator used dated random IDs.
