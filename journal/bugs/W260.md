# W260: replicas compute different checkpoints after the raise to level 5

**Status:** fixed

**Found by** a run of fresh seeds, by a model.

**How it showed.** In seed 1000000004027503 of five replicas, an empty replica replayed a restored log from its start. From position 3211 on its checkpoints differed from the others', so it gave up its state and fetched theirs.

**Cause.** Its manifest listed one more table: a run of kept IDs for eight epochs that had left the ID window before the raise. An epoch gives such a run if it has marked keys, or may have *carried* ones.
The test for that compared the epoch only with the end of the carried positions, so after the raise it held for every earlier epoch too. Epochs are copied in the background.
A replica that copied one before it applied the raise wrote no run, and a replica that copied it afterwards wrote one with no keys. Any replica that catches up or replays across the raise could do so.

It was found by printing every manifest, and comparing the first pair that differed.

**Fix.** An epoch may have carried keys only if it overlaps the carried positions. So a raise changes nothing for the epochs that had left.

**Test.** `epochs_that_left_the_window_before_the_raise_keep_the_same_ids_however_late_they_are_copied`

**Cost.** None for levels 1 to 4, where a replica now always writes what 0.4.0 does. A level 5 checkpoint of an unreleased build may list such an empty run, and a replay would not make it again.
