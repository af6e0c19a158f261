# W123: a look-up shows any bank when other banks paid

**Status:** fixed

**Found by** an independent test of the fixes, by a model.

**How it showed.** A bank that had sent nothing got the position and time of the operator's transfer from before the raise, as a refusal.

**Cause.** The blank entry of [W93](W93.md) was given whether or not the bank had sent the ID.

**Fix.** There is no blank entry. A bank that has sent the ID is shown its own duplicate. The black-box checker let the answer choose its branch for blank entries, and now compares every field with the model's.

**Test.** `a_bank_learns_nothing_of_the_operators_old_transfer_between_other_banks`

**Cost.** That duplicate takes the bank's ID for a window, so the bank cannot then use it for a post.
