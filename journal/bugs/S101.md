# S101: a date that is too old makes a new date a duplicate, which is paid later

**Status:** fixed

**Found by** an independent test on real processes, by a model.

**How it showed.** A payment that was named by its date got `TOO_OLD`. The bank sent the same UETR with a new date, was told `DUPLICATE_ID` and that it had never run, and paid under a new UETR. Once the first entry had left the window, a queued retry of the second was paid too.

**Cause.** `TOO_OLD` takes the ID for a window, and a duplicate takes nothing. The same gap after any other first outcome is [S61](S61.md).

**A fix that was withdrawn.** We let that refusal take no random ID, since its date refuses it for ever. But it then left no key that leads to the first payment. When the operator repeated a bank's old payment,
the search covered only the operator's own IDs, and said that it had never run. The same tester found that before it landed, and called it S110. Such a fix must also search the debited bank's IDs.

**Fix.** That of S61: [the duplicate spends its own name](../final-duplicates.md). The new date is still a duplicate, which the old expected failure did not allow, but it is never paid. If the attempt that was too old repeated a payment, it is now told of that.

**Test.** `a_new_date_after_one_that_was_too_old_is_never_paid_and_hides_no_payment`
