# K43: retired members' keys can sign a false receipt

**Status:** fixed

**Found by** a review of the known limits, by a model.

**How it shows.** Four members are replaced and removed, and a bank extends its list by the proofs. That list accepts a made-up checkpoint, of a later size, that only the four retired keys have signed.

**Cause.** A key has no last position, and stays in the list since old receipts need it.

**Fix.** A seat's last key in a list is current, and all four verifiers need [one current key among the signers](../retired-keys.md).

**Test.** `retired_members_keys_cannot_sign_for_later_entries`, and seven shared vectors.

**Cost.** A genuine receipt whose signers have all been replaced no longer verifies with the extended list. It cannot be told from a forged one. That is [W89](W89.md).
