# K23: below level 4, a cold start does not know of a store that its settings leave out

**Status:** fixed

**Found by** a review of the known limits, by a model.

**How it showed.** A cluster that had not been raised was started without its store, and served at once. Old disks would have lost the payments that only the store held.

**Cause.** Only the log recorded the stores, and it cannot below level 4.

**Fix.** Each replica notes the stores with which it serves. Until the log records any, a cold start waits for those in its primary's note. A rolling restart or a waiver removes one, since there is no `archive drop` at that level.
The note is on the data disk, and not beside the founding file, so that it also works without TLS.

**What is left.** A disk from before this release has no note, and nothing on it names a store. The previous release's own cold start cannot be changed.

**Test.** `before_the_raise_a_cold_start_awaits_a_store_that_only_a_rolling_restart_may_leave_out` (deleted in 5f67beb5)

**Cost.** One small note. Removing a store during a stop of the whole cluster needs one waiver.
