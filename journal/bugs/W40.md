# W40: `pay --id` by the other sender pays a forgotten ID again

**Status:** fixed

**Found by** an independent test of the fixes, by a model.

**How it showed.** A bank paid under a random ID with a date, which the ledger later forgot. The operator's `pay --id` then paid again. So did the reverse.

**Cause.** The fix of [K26](K26.md) shares only the IDs that the ledger remembers. The commands searched the archive for the caller's own entries alone.

**Fix.** `Client::judge`, which `pay`, `hold`, proposals and grants all use, also searches for the other sender's entries with the same ID and debit account. Searching every sender would have been simpler, but one bank's UETRs would then make all banks' commands need the archive.

**Test.** `the_command_does_not_pay_again_under_the_other_senders_forgotten_id`

**Cost, and what is left.** With TLS, once any history has left the window, a given ID costs three more reads, and a second search of the archive if the other sender may have used it there. This has not been timed. The API makes no search, so it takes a forgotten ID with a later date or none for a new payment, from either sender.
