# S692: a retry can name another earlier use of its ID

**Status:** open

**Found by** the property test that a model wrote for [U6](U6.md). It is what is left of that bug.

**How it shows.** A repeat is told which entry first used its ID. A retry of the same request is later told of another entry, in two cases:

- The operator had used the ID on an account that did not exist, and that account has been opened. A search of short histories found four such cases, and each had the ID under two dates.
- The ID had been used under two dates, and the entry between them was itself too old, or debited no account.

The logged outcome is the same, and no answer has been seen to deny a payment of that transfer. But the promise is that every retry gets the first answer.

**Cause.** Repeats are not logged, so a retry works them out again from today's accounts and today's horizon.

**Why it is open.** Exact stability needs the repeats in the log, and so a level. [The design](../one-verdict.md#retries) has the attempt that would have hidden a payment.
The property test's oracle allows these two changes, and should stop doing so when this is fixed.

**Tests.** `known_bug_s692_a_retry_gets_its_first_answer_after_an_account_is_opened` and `known_bug_s692_a_retry_gets_its_first_answer_behind_an_entry_that_was_too_old`
