# K13: four disks of another ledger serve it

**Status:** fixed, with TLS

**Found by** an independent test of the known losses on real processes, by a model.

**How it showed.** Four new machines with no founding files were given a trial's disks. They served that ledger, and the two real replicas exited.

**Cause.** The absence of a file was taken for consent.

**Fix.** A cold start needs one voter with a founding file, or every seat. An empty log and a plan's first start need neither.

**Test.** `new_machines_start_cold_only_if_every_seat_agrees_on_the_ledger`

**Cost.** After a move with a site down, the operator must copy one founding file.

**What is left.** Six such disks [look like a move](../watermarks.md#what-cannot-be-told-apart). The two real replicas still exit, unchanged.
