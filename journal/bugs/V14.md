# V14: a plan takes directories that the cluster has left for witnesses

**Status:** fixed

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** A cluster moved, and paid while its stores lagged. `recover` on the old directories had six witnesses and no warning. The ledger opened by itself without ten acknowledged payments, and `restore --yes` was accepted too.

**Cause.** The cold start had learned to read the stores' records of moves, and the planner, which claims to be as strict, had not.

**Fix.** A disk whose `homes` note lacks its member's latest record in any store is no witness, and the later disk is listed as not read, with its address. A plan is not resumed if a witness has been left since. A missing note counts against the disk, since a directory that was left before the upgrade has none. A new kind of warning was rejected: it would change the stored report, and would close the ledger after one member's move, where a cold start needs nobody.

**Test.** `directories_that_a_cluster_has_left_are_no_witnesses_of_a_plan` (deleted in 6a218109).

**Cost.** One listing and a few reads for each disk and store, whenever a plan opens its sources. A disk that has lost the note is no witness. A move that no store has recorded, as under 0.4.0, is still only under NOT KNOWN.
