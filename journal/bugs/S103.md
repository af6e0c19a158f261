# S103: a retry with a rounded date is told that it was paid, and later that it never ran

**Status:** fixed

**Found by** an independent test of [first outcomes](../first-outcomes.md) on real processes, by a model, before any release had them.

**How it showed.** A payment was named by its date, and its retry had that date cut to seconds. It got `SAME` in the ID window, and `NEVER_RAN` after it.

**Cause.** The search found the payment, and dropped it because it had another date.

**Fix.** An entry with another date counts if its contents are the same. One from over an hour before the retry's date is still not sought, as the manual now says.

**Test.** `a_retry_whose_date_was_rounded_is_told_of_its_payment_at_any_age`

**Cost.** A transfer that never ran is called paid, if an identical one was later paid under its ID with another date.
