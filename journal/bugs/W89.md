# W89: a true receipt is refused once all its signers are replaced

**Status:** open

**Found by** a review of the fix of [K43](K43.md), by a model.

**How it shows.** A bank keeps a receipt with four signatures. Those four members are replaced, and the bank extends its list by the proofs.
All four verifiers then refuse the receipt, with "only retired keys". Before that fix, an extended list was promised to verify old receipts, and did.
The fix of [K44](K44.md) replaces every key at once, at the raise to level 4 with TLS or when TLS is turned on, so all earlier receipts are then refused.

**Cause.** A verifier needs one current key among the signers, because it cannot tell this receipt from a forgery. Take two histories with the same members and proofs. In one the payment was made, and its receipt signed at the time.
In the other it was not, and whoever has the discarded machines builds the same tree and signs it later. A signature has no date, and the forger chooses the entry's time and the tree's size.
The receipt and the list are the same bytes in both, so any rule that reads only those two accepts both or refuses both. We chose to refuse, since a false receipt costs money and a true one can be fetched again.

**What was considered.** A last position for each key fails, since a forger picks an earlier one: see [the options](../retired-keys.md).
A fix needs more input, such as a consistency proof from the receipt's tree to one that a current key has signed. Only a holder of the log can make that, and only after the replacement.
`receipt checkpoint --trusted RECEIPT` fetches and checks such a proof. Nothing renews a bank's stored receipts by itself.

**Test.** `known_bug_w89_a_true_receipt_verifies_after_all_its_signers_are_replaced` is expected to fail. `retired_members_keys_cannot_sign_for_later_entries` runs the way around it.
