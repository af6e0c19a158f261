# W154: a plan takes a current disk for a left one, on the word of a dropped store

**Status:** fixed

**Found by** an independent test of the fixes, by a model.

**How it showed.** A store was dropped, and a member's machine was then replaced twice. A recovery that was given that store counted the member's current disk as no witness, listed a disk that no longer exists, and left the ledger closed.

**Cause.** A disk counted as left if it did not know the member's latest home in every store. A new disk learns only of the home just before its own, and the dropped store's latest was older.

**Fix.** A store's latest home is passed over if another store has that very record, followed by a latest one that the disk knows. That covers a store which was only down, too. Ignoring dropped stores was rejected: replicas that still name one go on writing to it, so it may have the only record of a real move. If no store shows the order of the two homes, the plan still doubts the disk.

**Test.** `a_dropped_store_that_missed_two_replacements_does_not_discredit_the_current_disk` (deleted in 6a218109)

**Cost.** A few more reads, if the stores disagree.
