# E1: one replica with an unmounted store stops all payments

**Status:** fixed

**How it showed.** With history pruned, one backup saw an empty directory in place of the store. Within 6 s all six refused writes with
`DATA_LOSS`, and the status advised `accept-loss`.

**Cause.** The replica claimed the empty store, believed its "not found", and one replica's alarm halted everyone. As the uploader, it also
counted blocks that had gone to the bare mount point.

**Fix.** A replica does not claim an empty store while half the replicas use another in its place. It declares a loss only if a majority
uses the same stores and no peer is content with another. Writes halt only while more replicas raise the alarm than miss nothing. Each
upload checks the store's ID. If all six have the same wrong URL, that is still the same to them as an emptied store, so the status says to
check the URL first.

**Test.** `replicas_that_see_an_empty_store_in_place_of_the_real_one_stop_no_payment`,
`a_replica_that_claimed_a_stray_store_during_an_outage_stops_no_payment`,
`an_uploader_whose_share_is_unmounted_leaves_no_hole_in_the_real_store`

**Cost.** One more small read for each upload of the log. A real loss halts writes only once a majority reaches the stores. An emptied store
is claimed again up to 3 s later.

**Review.** Tried the same wrong URL on all six, and then the right one: writes halt, and resume by themselves. The halt's vote had a hole,
[B45](B45.md).
