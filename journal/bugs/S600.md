# S600: freezing one side of an account lifts a freeze of the other

**Status:** fixed

**Found by** an independent test of 0.6.0. After `account freeze --debits` and then `--credits`, the bank paid the money away.

**Cause.** The control sets both sides, and the command sent "not frozen" for the side that was not named.

**Fix.** The command reads the other side and sends it unchanged. `account unfreeze` takes the same two flags, since lifting one side needed the old behaviour.

**Test.** `freezing_or_unfreezing_one_side_leaves_the_other_as_it_is`, which fails with the earlier command.

**Cost.** One read. Two commands at once can still overwrite each other: see [S604](S604.md).
