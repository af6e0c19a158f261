# D24: the status of a cluster on old disks shows banks a store's address

**Status:** fixed

**How it showed.** In the review of [D8](D8.md). While writes were refused because a store has later entries than the disks, a bank's `GetStatus` had that store's URL.

**Cause.** The `trouble` text names the store, and is shown to everyone.

**Fix.** For a bank, every store's address is taken out of that text, whichever message has it.

**Test.** `the_trouble_of_a_cluster_on_old_disks_does_not_show_a_bank_the_stores_address`

**Cost.** None.

**Review.** The fix held. Its test was a race, because the text at first says only "the archive". It now waits until a store is meant.
