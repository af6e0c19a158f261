# K30: a refusal that a restore gave up no longer holds its ID

**Status:** open

**Found by** the project's own list of limitations, and shown on real processes by an independent test of the known bugs, by a model.

**How it showed.** A payment was refused, and its bank paid under a new ID. A restore gave up both. The bank sent the accepted one again, a queued retry of the refused one arrived too, and both were paid.

**Cause.** A restore gives up refusals like any other entry.

**Fix.** None. A plan that gives anything up now says so. Refusing every earlier ID would also refuse the payments that banks must send again, and the log has no outcomes. So the plan must replay what it gives up, and log each refused ID in a new kind of entry, at a new level. That was not built. A refusal that was only on disks that are gone looks like a request that never arrived, so that part cannot be closed.

**Test.** `known_bug_k30_a_refusal_that_a_restore_gave_up_still_holds_its_id`.

**Cost.** None so far.
