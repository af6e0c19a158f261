# W274: the lab rejects the receipt of an account that was refused at the bank's limit

**Status:** fixed

**Found by** the black-box lab, by a model.

**How it showed.** Three receipts had `COUNTERPARTY_UNAVAILABLE` in their leaves, where the log has `TOO_MANY_ACCOUNTS`.

**Cause.** The checker was wrong. From level 4 a leaf hides every refusal that depends on the sender's limits, and the checker's list lacked this one. No earlier run had failed on it.

**Fix.** The list has it, and the checker demands the opening with the true reason, as the API promises for such a receipt. That covers `BANK_SUSPENDED` too. An independent reader found the new check as strict as the old, and two ways in which a run of an upgrade could still fail on it. A replica of 0.4.0 does not add the opening. And this release also gives it to the sender for an entry from below level 4, whose leaf hides nothing.

**Test.** The lab. No unit test covers it.

**Cost.** None. Only the checker changed.
