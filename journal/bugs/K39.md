# K39: `archive verify` calls sound log blocks damaged if their index is lost

**Status:** fixed

**Found by** the project's own list of limitations, and shown on real processes by an independent test of the known bugs, by a model.

**How it showed.** One segment's index was deleted, and all its log blocks were listed as having no intact copy. If the epoch's table was lost, its log was not read at all.

**Cause.** The blocks' hashes were taken only from the index.

**Fix.** Such a stretch is followed back from its end, whose hash the checkpoint has.

**Test.** `log_blocks_whose_index_is_lost_are_verified_by_their_own_hashes`.

**Cost.** That stretch is read one part at a time.
