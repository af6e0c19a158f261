# S721: the steps after a restore brought back a hold that the other sender had voided

**Status:** fixed

**Found by** an independent test of the steps after a restore, by a model, on the real programs.

**How it showed.** The operator placed a hold on a bank's account. The bank voided it, and paid under a new ID. A restore lost all three before the operator had read of the void. The operator sent its hold again, the payee posted it, and an invoice of 100 moved 200.

**Cause.** The steps had each sender look only at what it had sent. Here the one that knew of the failure had not sent the hold.

**Fix.** In step 1 of both pages, a hold whose void or expiry was lost is the failure of the debited bank or the operator, whichever saw that, whoever sent it. It is cancelled from the feed's copy, which the bank now keeps when it repairs its feed. The two share IDs, and the resend waits for both marks, so it then fails.
The ledger cannot do this itself, because it has lost every trace of the hold.

**Test.** `a_lost_hold_stays_voided_if_whoever_saw_the_void_cancels_it`, in both directions. It does not cover an expiry.

**Who else is exposed,** by reading the code. The example gateways are not: a payer reports no result for a hold that the operator placed, so its bank is never told to replace one. A bank that extends them to act on such holds must record those failures too.
The simulator's senders are not either, since only an invoice's own sender replaces it. So the simulator does not reach this case, and nothing was added to it.

**Cost.** A bank keeps its copies of the operator's holds until it has finished step 1.
