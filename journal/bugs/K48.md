# K48: whoever can read the log can forge a return

**Status:** fixed

**Found by** a review of the known limits, by a model.

**How it showed.** With the first log file, or the archive, a bank derived the key that seals a payment's details. It then returned 50 for a payment of 1.

**Cause.** Applying an entry may not read history, so a return was checked only against its seal. The key's seed is in the log, so that every replica has it.

**Fix.** The replica that takes the call [reads the payment before it forwards the return](../forged-returns.md). It needs no level.

**Test.** `a_reader_of_the_log_can_return_only_what_was_paid` forges nine details at each replica.
`the_return_of_a_pruned_payment_waits_for_the_archive_and_no_payment_waits_with_it` covers the cost.

**Cost.** A request with returns takes a read index and a read of each payment. The return of a pruned payment now needs the archive, against an earlier promise.
A replica of the previous release still forwards a forged return.
