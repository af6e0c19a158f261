# W65: two sites with one plan both start if their only store is new

**Status:** fixed

**Found by** an independent test of moves on real processes, by a model.

**How it showed.** Two sites carried out one plan, and started together beside one empty store. Both answered reads for some seconds.

**Cause.** A start claimed its homes only in a store that had an identity, and only a serving cluster gave it one.

**Fix.** If a plan's log records no store, the start writes the identity, and is cleared only once a majority have claimed their homes. An empty store may be a bare mount point, and an identity would make it an answer. So it is written only when every store has answered, at which point the cluster used to serve and write it anyway. No home is claimed until each of the replica's empty stores has an identity, so that both sites take them in the same order.

**Test.** `an_empty_store_lets_only_one_site_start_from_a_plan`

**Cost.** Such a start takes a second or two more, and must write to the store or have it waived.
