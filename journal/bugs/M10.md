# M10: the last store is dropped although standbys have pruned

**Status:** fixed

**Found by** an independent test of members, by a model.

**How it showed.** Standbys with a shorter `--keep` pruned, the only store was dropped, and they were seated. No copy of the first epoch was left.

**Cause.** The drop asked only the voters whether they had pruned.

**Fix.** As for [M5](M5.md). No member can prune an epoch that is not archived, so the drop now goes by the log alone, and needs no member's word.

**Test.** `the_last_store_stays_once_an_epoch_is_archived_though_no_voter_has_pruned`.

**Cost.** As for M5.
