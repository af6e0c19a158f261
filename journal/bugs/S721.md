# S721: the steps after a restore brought back a hold that the other sender had voided

**Status:** fixed

**Found by** an independent test of the steps after a restore, by a model, on the real programs.

**How it showed.** The operator placed a hold on a bank's account. The bank voided it, and paid under a new ID. A restore lost all three before the operator had read of the void. The operator sent its hold again, the payee posted it, and an invoice of 100 moved 200.

**Cause.** The steps had each sender look only at what it had sent. Here the one that knew of the failure had not sent the hold.

**First attempt.** Step 1 of both pages was changed: a hold whose void or expiry was lost is the failure of whichever sender saw that, and it cancels the hold from its feed's copy. That step stays, but a review did not count it as a fix.
Its author thought that the ledger could do nothing, since it has lost every trace of the hold. But the sender of the void sends that again in step 1, and the void names the hold.

**Fix.** From level 7, the ledger remembers the hold of an old void that finds none open, if the debited bank or the operator sent it. That hold then gets `HOLD_NOT_OPEN` (`lost_voids.rs`). Those two senders could already use up the hold's ID, so they gain no power. [S804](S804.md) widened what counts as old.

| Rejected | Why |
|---|---|
| Make the void wait until the hold is back | The payee's post could come between the two |
| Refuse the void, and tell its sender to cancel the hold | It needs no state, but a program that ignores the answer pays twice |
| Put the hold's ID in the index, under the void's entry | Every look-up and every rebuild of the index assumes that a key is its entry's ID |
| Never let an old hold come back | Most lost holds were posted, and their posts must be made again |
| Refuse an old hold whose timeout has run out | The same, since an outage is longer than almost any timeout |

**Test.** `a_lost_hold_is_refused_once_its_bank_or_the_operator_has_sent_its_void_again`, in both directions and across a checkpoint and a second restore. The simulator's model has the rule too.
`a_lost_hold_stays_voided_if_whoever_saw_the_void_cancels_it` tests the step.

**What only the step covers.** An expiry, or the payee's void, that the hold's sender has not read. Then nobody who shares the ID has anything to send again, and the kept log and the resend are those of a hold that was posted.
The step also covers the voids beyond 20,000 for one bank. If one entry in a hundred is a void, an ordinary restore at 150,000 a second loses 3,000 in all.

**Who else is exposed,** by reading the code. The example gateways are not: a payer reports no result for a hold that the operator placed, so its bank is never told to replace one. A bank that extends them to act on such holds must record those failures too.
The simulator's senders are not either, since only an invoice's own sender replaces it. So the simulator does not reach this case, and nothing was added to it.

**Cost.** One test of an empty map for each hold. After a restore, a look-up in its bank's set, and up to about 600 KB for each bank, which is kept for good. This was not timed.
