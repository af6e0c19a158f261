# S522: `last_kept_position` covers answers of an incarnation on another branch

**Status:** fixed

**Found by** an independent test of the runbooks on real processes, by a model.

**How it showed.** A restore made A, an undo made B, and the operator then went back to A. A bank that knew only A had been answered by B. `last_kept_position(A)` covered that answer's position,
so the recipe did not send the lost payment again.

**Cause.** The `Restored` entry named an abandoned incarnation only if one of the two kept logs began with the other. B's did not, so the ledger did not know of it. The entry also has just two slots,
and any further incarnation was dropped.

**Fix.** Every abandoned plan gets a limit. On another branch it is the last point at which a plan began that both logs have, or 0. Beyond two, the second slot takes the least limit of the rest.
A limit that is too low only has a bank send again what was kept. The format is unchanged.

| Option | Why not |
|---|---|
| 0 for every other branch | The bank would send its whole history again |
| Search the two logs for the block at which they part | Logs part where a plan began, unless its record is lost |
| More slots | It changes the format, and any number can be exceeded |

**Test.** `a_sender_keeps_no_answer_from_an_incarnation_on_another_branch` and `a_sender_keeps_no_answer_from_any_of_three_restores_that_were_undone`

**Cost.** A plan walks each other branch once. After three abandoned restores, a feed of the second newest may be sent further back than it need be.
