# A23: two power cuts empty a replica that changed view while it checked its superblock

**Status:** fixed

**How it showed.** A backup learned of a new view while it was reading its superblock back, and appended that view's blocks. One power
cut destroyed those blocks, and the next the spare pair. It started as empty, although no fault but power cuts had struck.

**Cause.** Since A16, an end mark of a later view counts as a sign of a lost superblock. But a block could be written before its view was recorded.

**Fix.** The log is not written until the superblock has the replica's view.

**Test.** `power_cuts_after_a_view_change_during_a_check_of_the_superblock_do_not_empty_a_replica`

**Cost.** None. The blocks could not have been acknowledged sooner.

**Review.** Read only, beside the enumeration of three faults. It delays a write and changes nothing that a start believes.
