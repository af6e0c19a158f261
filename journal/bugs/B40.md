# B40: old disks take payments until the store first answers

**Status:** open, partly fixed

**How it showed.** After the fix of [B4](B4.md), a cluster that starts on old copies of all its disks stops once it has read its store. A
payment that arrives before that is taken, on a ledger that lacks acknowledged entries.

**Cause.** Nothing but the store shows that the disks are old, and no payment may wait for the archive.

**Fix.** None is possible while a cold start must serve beside a store that is down. A bounded wait at each cold start would close the
window for a healthy store, and is the thing to try next. It was not taken, because it breaks the promise that no payment waits.

**Test.** `known_bug_b40_a_cluster_on_old_disks_takes_no_payment_before_its_store_answers`

**Cost.** None.

**Review.** The window is as described. It now also applies to reads. A restart after the store has answered no longer reopens it ([B43](B43.md)).
