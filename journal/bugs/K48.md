# K48: whoever can read the log can forge a return

**Status:** open

**Found by** a review of the known limits, by a model.

**How it shows.** With the first log file, or the archive, a bank derives the key that seals a payment's details. It then returns 50 for a payment of 1.

**Cause.** Applying an entry may not read history, so a return is checked only against its seal. The key's seed is in the log, so that every replica has it.

**Options, by reading. None has been built.**

| Option | Its price |
|---|---|
| Read the payment before the return is logged | A return of a pruned payment then waits for the archive, and so do the payments in its request |
| Keep the key off the disks | Every member and every restore needs a new secret, and losing it ends all returns |
| Quote a proof from the receipt tree | It changes the API, and the details that banks have kept stop working |

The first is the smallest, and needs no level.

**Test.** `known_bug_k48_a_reader_of_the_log_cannot_return_more_than_was_paid`
