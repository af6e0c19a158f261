# G24: a download from a copy of a store lets every replica prune history that the store has damaged

**Status:** fixed

**How it showed.** In the simulator, one replica reached a copy of a store, as during a move to a new URL. The store that the other five used had damaged objects.
All six pruned, and the damage stayed. At bd276b04 each of the five would have downloaded the epoch and mended it.

**Cause.** One replica's download before pruning served all that saw the same bucket ID, and a copy has that ID too.

**Fix.** The download ends by writing an object with a random name, and serves only the peers that can read it. Comparing URLs would miss a mount point, and six downloads
would give up the saving. A mirror that shows each new object at once still counts as the store itself.

**Test.** `a_download_from_a_copy_of_a_store_does_not_vouch_for_the_store`
