# S752: the Go, Python and Java clients wait out both replicas of a silent site

**Status:** fixed

**How it showed.** It was found by reading them beside the Rust client. With a site frozen, a payment took 420 to 520 ms.

**Cause.** The next address is often the dead replica's neighbour, which got a whole timeout, and a longer one. Java also asked for the status only after its timeout, and then waited as long again.

**Fix.** After a silence they also try the next replica if this one is slow to open. Java asks halfway through its timeout. [The journal](../a-crowded-replica.md) has the figures and the costs.

**Test.** `TestTheNeighbourOfASilentReplicaIsNotWaitedFor`, `test_the_neighbour_of_a_silent_replica_is_not_waited_for` and `aSiteThatGoesSilentCostsOneTimeout`.
