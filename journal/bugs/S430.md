# S430: undoing a restore brings back a payment that was finally refused

**Status:** fixed

**Found by** an independent test of the runbooks on real processes, by a model.

**How it showed.** A mistaken restore gave up an accepted payment. Its bank sent it again, was refused for lack of funds, and paid under a new ID. The restore was then undone, which brought the first payment back.
The banks' recipe had the second sent again, so the invoice was paid twice.

**Cause.** The transfer had two final answers, and no log can honour both. Neither the plan nor the recipe knew that a refusal can be given up for an acceptance.

**Fix.** A plan refuses to keep entries that a later incarnation gave up, if that incarnation has logged anything but controls. `--bring-back` overrides that. The recipe now begins with a check of the failures that no longer stand,
which covers the override, and a later log whose end no source has.

The tester also showed a second form. A bank that follows no feed missed the first restore, and was answered by the mistaken incarnation. After the undo, `last_kept_position` of the incarnation that it knew covered
that answer's position, so the recipe did not send the lost payment again. That call now stops at the point where any later incarnation parted. A feed's cursor is still accepted as far as its own incarnation was kept.

| Option | Why not |
|---|---|
| Refuse only where a replay shows an acceptance and a refusal | A replay is limited to 2 GB, so a real ledger would always fall back to this rule |
| Refuse only if an ID is in both logs | This was the first fix, chosen so that a few new payments would not stop an undo. It had two holes within half an hour: [S520](S520.md) and [S521](S521.md) |
| Only a caution and the new recipe | A bank that follows the released recipe would still pay twice |
| No override | Two sites that have each restored, and each been sent payments again, could then keep neither log whole |

**Test.** `undoing_a_restore_brings_back_no_payment_once_the_banks_were_served_unless_the_operator_says_so` and `a_sender_that_missed_a_restore_which_was_undone_keeps_no_answer_from_after_it`

**Cost.** An undo reads the later log from where the two part. It needs the flag even if nothing conflicts.

## At level 7

After an undo, every transfer [waits](../restore-order.md) until its bank has cancelled its failures, which shows any that now stands as paid. A replacement that the bank drops is cancelled too, and so is a failure like any other
if the undo is itself undone. `after_an_undo_new_transfers_wait` shows the wait, and `banks_that_follow_the_recipe_pay_each_invoice_once_through_any_restores` goes back to any earlier incarnation.
