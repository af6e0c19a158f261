# W149: a look-up can show only one of two different transfers under one ID

**Status:** open

**Found by** an independent test of the fixes, by a model. Its report was lost, so [a table of histories](../shared-ids.md#a-table-of-histories) was written to find the bugs again. The numbers W143 to W149 were reassigned, and may not be the report's.

**How it showed.** A bank with `id-with-date` paid a UETR. After the window the operator used it for another payment. A look-up showed only the second. Likewise if both sent different transfers from the bank's accounts below level 5, or if the operator's own forgotten leg is beside a paid one that it has just repeated. A repeat of the hidden transfer can be called a conflict, even if the other was only `TOO_OLD`.

**Cause.** A look-up stops at the sender's own entry, and searches the archive only if nothing that it found was paid.

**Fix.** Not built. The ledger does not know that an ID was used before, so every look-up of a paid random ID would search all forgotten history, as in [W1](W1.md). The table of histories excuses these cases, in `is_reused` and `is_hidden`.

**Test.** `known_bug_w149_a_look_up_finds_both_payments_under_a_reused_id` is expected to fail.

**Cost.** None.
