# E76: full disks that missed the raise stopped reads at level 3

**Status:** fixed

**How it showed.** In a review of [E5](E5.md). Two disks filled at level 2 and fell behind. The ledger was raised to level 3, and the primary then died. No read was answered.

**Cause.** A replica vouched only if it had applied the raise, for which a full disk has no room.

**Fix.** It also goes by the level in its primary's gossip. A superblock that vouches requires level 3, so the older release, which would forget that, cannot start on it.

**Test.** `full_disks_that_missed_the_raise_vouch_and_keep_the_older_release_out` (deleted in 5f67beb5)

**Cost.** None.

**Review.** A recovery from disks that vouch without the raise held, as did random histories with raises. A primary that dies as it acknowledges the raise found [E78](E78.md).
