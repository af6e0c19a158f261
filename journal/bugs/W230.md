# W230: a right disk takes a copy's commit point, and is then refused as a copy's

**Status:** open

**Found by** a model, when it put back the simulator's copies that are made with a batch in flight. It has not been tried on real processes.

**How it shows.** A cluster is copied while a batch is on too few disks to commit, and only the copy commits it. One of the copy's disks then joins a cold start of the real cluster,
and the power fails before that view has spread the batch. Four other replicas go on without it, as they may. They then ignore that view's primary, although its disk is its own.
No acknowledged payment was lost, and the batch did not reach the archive.

**Cause.** A new primary takes the highest commit point in any report (`Candidate::commit`), and records it. One wrong disk is enough, since the batch is in the real log too and no hash differs.

**Considered, and not tried.** The primary could take only a commit point that a witness set reports. A primary on the copy's disk would still spread its own, so backups would have to distrust a view's
commit point until it has a majority of acks. That changes every view change, and the harm is one disk to rebuild.

**Test.** `known_bug_w230_a_right_disk_rejoins_after_it_has_led_beside_a_copys_commit`. With a fix, `GroundTruth::is_only_copys` should excuse only the copy's own disks.
