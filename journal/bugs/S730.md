# S730: a bank on 0.6.0's recipe misses a lost payment if it starts over a week late

**Status:** open

**Found by** the model that made the second fix of [U25](U25.md). It is what is left of that bug and of [U23](U23.md).

**How it shows.** The bank's feed goes on into the new incarnation. Over a week after the opening, or after the operator has marked it, the bank asks about its feed's incarnation. It is told that all its answers stand.

**Cause.** The ledger corrects that question only for a week, and only for a sender that is not marked.

**What was tried.** With no limit, a bank that joined after a restore has no mark either. At the next restore, years later, it would be told to undo everything that it has ever read.
A row for each bank that existed at the opening would spare that one, but not a bank that lost nothing and so never asked for a mark. The call does not say whether it is for a feed or for transfers, and 0.6.0's clients cannot be made to.

**Test.** `known_bug_s730_a_bank_on_the_old_procedure_learns_of_a_lost_payment_however_late_it_asks`
