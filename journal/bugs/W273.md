# W273: the lab rejects the receipt of a transfer that the operator has repeated

**Status:** fixed

**Found by** the black-box lab, by a model.

**How it showed.** The operator's transfer lost its ID to a bank's hold on the same account. It asked for the receipt of that ID, and got the hold's. The checker called that a broken guarantee.

**Cause.** The checker was wrong. A look-up [shows the earlier entry in a loser's place](../../docs/design/transfer-ids.md), and a receipt is of what a look-up finds. The checker knew that for look-ups, and for a bank's receipts, but not for the operator's.

**Fix.** It accepts the owner that the operator repeated, unless the operator has a transfer of its own in use under the ID.

An independent reader agreed that the product was right, and found four wrong answers that the new check would pass. All are now refused: one to a bank, a loser's own duplicate, an owner that had left the window, and a bank's entry while the operator's own old hold is open.

**Test.** `TestTheOperatorGetsARepeatedOwnersReceiptOnlyWhileThatOwnsTheID` covers the last two. The case is rare in the lab.

**Cost.** None. Only the checker changed.
