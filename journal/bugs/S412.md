# S412: at level 5, the operator's receipt of an ID can be that of a bank's later transfer

**Status:** fixed

**Found by** the black-box lab, during an upgrade and before the raise, by a model.

**How it shows.** The operator repeats one bank's payment, and then sends that ID for a second bank too. Both are duplicates. Once they have left the ID window, the second bank sends a transfer of its own under the ID.
The operator's `receipt get ID` then saves a true receipt of that transfer, which it never repeated. Nothing is paid twice, and the receipt shows its real contents.

**Cause.** It is what is left of [S411](S411.md). A bank's entry stands in for the operator's repeat, even if it came later. At level 6 the operator's duplicate takes the bank's ID, so this order should not arise. That was not run.

**Fix.** That of [U8](U8.md), which showed it at level 6 too. No bank's entry stands in for the operator's.

**Test.** `the_operator_gets_no_receipt_of_a_banks_later_transfer`
