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

**What is left.** A bank that stays on 0.6.0's recipe still asks about the wrong incarnation, here and in [U23](U23.md). It sends nothing again, so nothing waits, and it still misses the lost payment.
