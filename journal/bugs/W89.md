# W89: a true receipt is refused once all its signers are replaced

**Status:** a limit of the design

**Found by** a review of the fix of [K43](K43.md), by a model.

**How it shows.** A bank keeps a receipt with four signatures. Those four members are replaced, and the bank extends its list by the proofs.
All four verifiers then refuse the receipt, with "only retired keys". The fixes of [K44](K44.md) and [W212](W212.md) replace every key at once.

**Why it stays.** See [the two histories](../limits-of-knowledge.md#a-receipt-that-only-retired-keys-have-signed). A false receipt costs money, and a true one can be fetched again.

**Test.** The shared vector "four retired keys" shows the refusal, and `retired_members_keys_cannot_sign_for_later_entries` runs the way around it.
