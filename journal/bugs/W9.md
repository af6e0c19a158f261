# W9: emptying a dropped store puts it back in use

**Status:** open, proved impossible

**Found by** an independent test of the fixes, by a model.

**How it showed.** A store was dropped and emptied, and then taken out of the settings. It was in use again, so pruning stopped, and a start after a power cut waited for a waiver.

**Cause.** Running replicas take an empty store at a URL in their settings for a new one.

**Fix.** None is possible while a store may be replaced in place. In one history the operator empties a dropped store to be rid of it. In the other the operator puts a new, empty store at its URL, and later leaves that out of the settings by mistake.
The replicas see the same in both. In the second that store may hold the only payments that show the disks to be old, so a start must wait for it.

Two other designs were weighed. Using no new store at a dropped URL until the operator says so leaves a replaced store without uploads, so a wait becomes a possible loss. Dropping such a store unasked once no settings name it lets a typo halve the archive.
No running cluster waits here. `archive drop` now says to delete nothing until the restart, and the start's status names the waiver and the second drop.

**Test.** `known_bug_w9_a_dropped_store_that_is_emptied_and_left_out_holds_up_no_start`

**Cost.** None.
