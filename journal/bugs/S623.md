# S623: `returnable_by_id` gave another payment than the one with the given date

**Status:** fixed

**Found by** an independent test of 0.6.0's clients, by a model.

**How it showed.** A payment was logged three days after its date, and forgotten. Its ID then named a second payment. Given the first's exact date, Go, Java and Python gave the second, so a return would have gone to another account.

**Cause.** The search went on only while it had found no use at all, and a sole use was returned whatever its date.

**Fix.** A dated use of a random ID counts only if its date or its time is within a day of the one given. If there are only others, the call fails with `Precondition`, which is neither another payment nor a false "not found".

**Tests.** `aPaymentThatWasLoggedDaysAfterItsDateIsFoundBesideALaterOne`, `TestALaterPaymentUnderAnIDIsNotTakenForTheOneWithTheGivenDate`, and one of that name in Python.

**Cost.** A date that is wrong by over a day fails, where it used to pass for a recent payment. The search still ends at a use that is within a day, so it can miss a second one that is also within a day, and was logged much later.
