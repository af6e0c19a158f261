# W149: a look-up can show only one of two different transfers under one ID

**Status:** fixed by a change of the promise

**Found by** an independent test of the fixes, by a model. Its report was lost, so [a table of histories](../shared-ids.md#a-table-of-histories) was written to find the bugs again. The numbers W143 to W149 were reassigned, and may not be the report's.

**How it showed.** A bank with `id-with-date` paid a UETR. After the window the operator used it for another payment. A look-up showed only the second. Likewise if both sent different transfers from the bank's accounts below level 5, or if the operator's own forgotten leg is beside a paid one that it has just repeated. A repeat of the hidden transfer can be called a conflict, even if the other was only `TOO_OLD`.

**Cause.** A look-up stops at the sender's own entry, and searches the archive only if nothing that it found was paid.

**Fix.** Level 6 has no `id-with-date`, and [refuses an ID that it may have forgotten](../old-ids.md). So an ID can name a second payment only if its sender [named the first by its date](../named-by-date.md), and a search from that date finds the first.
A look-up lists an ID in `not_in_window` if its only entry is `TOO_OLD`. A look-up by ID alone still gives only the present owner, with the range of time in which others may be. Giving them all would search all that history for every payment, as in [W1](W1.md).

**The promise that changed.** The old expected failure asked `find_transfers`, with no date, for both payments. That still ends at the later one. The promise is now that a repeat gets its own first outcome, and that a search from the first date, or `accepted_uses`, finds both.

**Test.** `a_search_from_its_date_finds_both_payments_under_a_reused_id` and `a_plain_look_up_does_not_let_a_late_repeat_hide_its_payment`.
