# K58: one replica with the wrong store halts a cold start

**Status:** open, proved impossible

**Found by** a review of changed tests, by a model.

**How it showed.** One replica is given a copy's store, which has entries that the disks lack. The whole cluster halts, and only a plan ends that.

**Cause.** A contradiction from any replica's store counts.

**Fix.** None is possible. In one history the disks are current, five replicas have the real store, and the sixth has a staging copy's. In the other the disks are old, five replicas have a backup of the store from the same day, and the sixth has the real one. The disks, the stores' IDs and their contents can be the same in both, and serving loses acknowledged payments in the second. Counting only recorded stores does not help, since a copy has the recorded ID. Nor may correcting the sixth's settings end the halt: in the second history that is what hides the payments.

The status now says which members see the entries, if not all do, beside the plan that gives them up. The same argument holds for a copy that still writes to the real store. A store whose identity was rewritten looks like an emptied one, and the status names its waiver.

**Test.** `known_bug_k58_five_replicas_serve_although_the_sixth_has_a_copys_store`, which also checks the status

**Cost.** None.
