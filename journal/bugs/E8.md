# E8: lost manifests beside one empty or dead store keep the cluster down

**Status:** fixed

**How it showed.** With every manifest damaged, and one of two stores empty or down, no replica served, though the other store was whole.

**Cause.** The replay waited for every store to deny having the manifest. An empty store could not, because a replica wrote its identity
only after reading a manifest.

**Fix.** The identity is written without a manifest. A replica with no working state machine waits only 10 s for a failing store, if the
other has epoch markers.

**Test.** `lost_manifests_are_recomputed_from_one_store_while_the_other_is_empty_or_down`

**Cost.** The replay may fetch a long log, although the failing store had the table.

**Review.** The fix was read, and its scripts were run again. Nothing was found.
