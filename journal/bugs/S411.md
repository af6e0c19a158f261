# S411: the operator's receipt of its own ID can be that of a bank's other payment

**Status:** fixed

**Found by** the black-box lab's check of receipts, during an upgrade.

**How it showed.** The operator paid for one bank, and later sent the same ID for a second bank, which had a transfer of its own under it. Once the first payment had left the ID window,
`receipt get ID` gave the operator a receipt of the second bank's transfer. Nothing was paid twice.

**Cause.** If the ID window has no entry of the operator's, a receipt falls back to the bank's entry that the operator has repeated. It did not look for an older use by the operator.

**Fix.** It now does, and answers `NOT_FOUND` if there is one, as it does for any ID that has left the window. Only the fallback pays for the extra look-up.

**Test.** `the_operators_receipt_of_its_own_old_id_is_not_that_of_a_banks_other_payment`
