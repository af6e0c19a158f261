# S604: two freezes at once lift each other

**Status:** fixed at level 7

**Found by** an independent test of [S600](S600.md)'s fix. `account freeze 1 --debits` and `account freeze 1 --credits`, started together, both succeeded and left one side frozen, in 15 of 15 rounds.

**Cause.** The control sets both sides, so the command reads the side that it was not given, and writes it back. The gap is milliseconds, or the whole deadline if the write is retried through a failover.

**Fix.** Level 7 has a control, `SetFrozen`, in which a side that is left out stays as it is. The command sends it, and so can all four libraries.

| Option | Why not |
|---|---|
| Read the log between the read and the write, and freeze again what another entry had frozen | The account can pay in between, and no library would have it |
| Add "keep this side" flags to `FreezeAccount` | A client of 0.6.0 would ignore them, and tell its bank that the kept side was unfrozen. It shows a new kind as unknown |

**Test.** `freezes_of_both_sides_at_once_both_stay`, which was the expected failure, and the conformance case "one side of an account is frozen, and the other stays as it is".

**Cost.** One more kind of control. A ledger below level 7 cannot log it, so there the command takes one more call, and still reads the other side and writes both.
