# W261: a damaged log block stops the search for a base checkpoint

**Status:** fixed

**Found by** a run of fresh seeds, by a model.

**How it showed.** In seed 1000000004023682 of one replica, both manifests were lost, and one store's identity object could not be read. The replica never served again, although the other store had its history.

**Cause.** A replica with no manifest follows its own log back to an epoch marker. One block on the way was damaged, and had not been archived. The search asked the stores for it, but did not report it,
and nothing else reads that part of the log without a manifest. Splicing, or a peer, would have repaired it. With every store answering, the search gave up after ten tries and replayed the whole log.
With one store failing, it tried for ever.

**Fix.** The search reports the block that stopped it, so the block is repaired before the next try.

**Test.** `lost_manifests_are_recomputed_past_a_damaged_log_block_that_no_store_can_supply`

**Cost.** None. Each such block still delays the search by three seconds.
