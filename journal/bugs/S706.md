# S706: a closing gets an earlier hold's success once the later hold has left the window too

**Status:** fixed

**Found by** reading the fix of [S701](S701.md).

**How it showed.** A UETR is held and voided, and after the ID window it is held again and posted. After another window, a void under the first void's undated ID is told that it was accepted.

**Cause.** The replica seeks a later hold only among the open holds and in the ID window. The ledger has forgotten this one.

**Fix.** The replica also seeks a later hold among the IDs that are kept for good, and in the archive from the first closing on (`first_outcomes/later_holds.rs`). The first guess was that no date limits that search, but the first closing's own time does.
It is skipped if the hold's ID has a date in it, if the ledger still remembers such a hold, or if its senders have forgotten no random ID since. While the archive is down, the answer is unknown.

**Test.** `a_void_is_not_told_that_an_old_posted_hold_was_released`, which was the expected failure.

**Cost.** An old repeat of a post or void of a forgotten random ID takes one look-up in each archived epoch since it ran, unless it has its first date.
