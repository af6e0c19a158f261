# K43: retired members' keys can sign a false receipt

**Status:** open

**Found by** a review of the known limits, by a model.

**How it shows.** Four members are replaced and removed, and a bank extends its list by the proofs. That list accepts a made-up checkpoint, of a later size, that only the four retired keys have signed.

**Cause.** A key has no last position, and stays in the list since old receipts need it.

**A fix, not yet tried.** Drop retired keys, and prove old entries again under the new ones. A last position alone would still let them sign a false old entry.

**Test.** `known_bug_k43_retired_members_keys_cannot_sign_for_later_entries`
