# B82: one wrong answer from a store makes a replica with no manifest replay the whole log

**Status:** fixed

**How it showed.** Found in review of [B68](B68.md). A store's listings were stale while the replicas looked for an epoch marker. They began a replay from position 1, for
which pruned disks may have no room.

**Cause.** A search that found no marker, or missed a log block, was final.

**Fix.** It is made ten times, over half a minute, before the replica gives up on it. An outage is still waited out.

**Test.** `a_store_that_hides_or_garbles_objects_for_a_while_does_not_cause_a_replay_of_the_whole_log`, `lost_manifests_are_recomputed_from_the_start_if_every_marker_is_lost_for_good`

**Cost.** If those objects really are lost, the replay begins half a minute later.

**Review.** It held when the store hid its markers for 25 s, and when for 15 s it hid everything, the newer markers, its identity or its origins, or garbled its log. Garbled markers
and hidden tables still caused the replay: [B97](B97.md).
