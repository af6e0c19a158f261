# S806: a bank's use of an ID hid the operator's payment from a repeat that had lost its date

**Status:** fixed

**Found by** a fresh seed of the simulator, 4275099959000071, while other fixes were being checked. It failed without those too. It has not been shown on the real programs.

**How it showed.** The operator paid without a certificate, under a random ID that was named by its date. The debited bank used the same ID for a void. The operator then sent its payment again with a certificate and no date,
and was told of a conflict with the void. A sender that is told so may pay under a new ID.

**Cause.** An answer leaves out the uses under other names from before the last entry that took the ID, since the ledger must have forgotten them. That does not follow if the operator's payment never took the bank's ID. The two then stand side by side.
[S391](S391.md) was the same, for an ID with no date.

**Fix.** A bank's entry does not supersede the same payment by the operator from a time when the operator's uses may have been unshared.
The first attempt spared every payment of the operator's. Two of 240 random histories then gave a retry another answer, because whether a search meets a forgotten payment depends on where the ID window is.

**Test.** `a_banks_own_use_of_an_id_does_not_hide_the_operators_unshared_payment_that_lost_its_date`, and the seed.

**Cost.** If such a payment has been forgotten, two answers to one repeat might differ, with one naming the payment and the other the conflict. No test has shown that.
