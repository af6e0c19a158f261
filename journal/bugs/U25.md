# U25: the payee's gateway settles for an IBAN that is commented out

**Status:** fixed

**Found by** an independent test of the clients, by a model.

**How it showed.** With `# IBAN closed` in `customers.txt`, a payment to that IBAN was posted.

**Cause.** The gateway took every IBAN anywhere in the file.

**Fix.** It reads whole lines. `#` begins a comment, and any other text stops it from starting, with a message that quotes the line.

**Test.** `test_only_a_whole_line_names_a_customer`

**Cost.** None.

# U25 (0.6.0): the recipe misses a lost payment if the bank's feed had not reached it

**Status:** fixed

**Found by** an independent test of the clients on real processes, by a model.

**How it showed.** A feed that was behind the restore's cut went on into the new incarnation with no error. The bank then asked for the last kept position of that incarnation, and so sent nothing again.

**Cause.** As in [U23](U23.md), the feed's incarnation stood in for that of the sender's records.

**Fix.** The recipe starts whenever any answer shows a new incarnation, and asks about the one in which the bank last finished it.

**Test.** `banks_that_follow_the_recipe_pay_each_invoice_once_through_any_restores` checks each finished sender's records against the log

**Cost.** None.

**A bank on 0.6.0's recipe** still asked about the wrong incarnation, here and in [U23](U23.md). It sent nothing again, so nothing waited, and it missed the lost payment in silence. It was thought that the ledger had no request to refuse.
But that bank does call `GetIncarnation`, and the ledger knows that it is not marked.

**Second fix.** For a week after a restore is opened, a sender that has not been marked since is told no later position than that restore kept, whichever incarnation it names. So it sends the payment again, and at level 7 is told to wait for its mark.
From level 7 the ledger keeps its recent fences for this, so a second restore does not hide the first.

| Rejected | Why |
|---|---|
| Refuse the call | A feed's repair makes the same call, and comes before the mark |
| Put the incarnation in each answer | 0.6.0's programs would not read it |
| No limit of time | A bank that joined later, or never needed a mark, would have its feed sent back by years at the next restore. What the limit leaves is [S730](S730.md) |

**Test.** `a_bank_that_asks_about_its_feeds_incarnation_still_learns_of_a_lost_payment`, `a_sender_keeps_no_answer_from_after_a_recent_restore_until_it_is_marked`

**Cost.** After two restores in a week, the feed of a bank that is not marked goes back to the first. The call makes a second read during that week.
