# S604: two freezes at once lift each other

**Status:** open

**Found by** an independent test of [S600](S600.md)'s fix. `account freeze 1 --debits` and `account freeze 1 --credits`, started together, both succeeded and left one side frozen, in 15 of 15 rounds.

**Cause.** The control sets both sides, so the command reads the side that it was not given, and writes it back. The gap is milliseconds, or the whole deadline if the write is retried through a failover.

**What was weighed.** The command could read the log between its read and its write, and freeze again what another entry had frozen. That leaves a moment in which the account can pay, and none of the libraries would have it.
It would also be the second patch in this place. The fix is a control that leaves one side as it is, at level 7. It changes the codec, the API, four libraries and both models, and was not begun.

**Test.** `known_bug_s604_freezes_of_both_sides_at_once_both_stay`
