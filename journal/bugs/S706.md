# S706: a closing gets an earlier hold's success once the later hold has left the window too

**Status:** open

**Found by** reading the fix of [S701](S701.md).

**How it showed.** A UETR is held and voided, and after the ID window it is held again and posted. After another window, a void under the first void's undated ID is told that it was accepted.

**Cause.** The replica seeks a later hold only among the open holds and in the ID window. The ledger has forgotten this one.

**Fix.** None yet. It needs a search of the archive from the first closing on, for every old repeat of an undated post or void, and that search has no date to limit it.

**Test.** `known_bug_s706_a_void_is_not_told_that_an_old_posted_hold_was_released`
