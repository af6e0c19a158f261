# S750: one replica that is short of cores slows every bank

**Status:** fixed

**How it showed.** A run on separate machines had a p99 of 2 s beside one crowded backup, with a site down.

**Cause.** Every commit needed that backup's ack, which waited behind its applying and its banks. Its log was never behind, so it turned no write away.

**Fix.** A replica that waits for a processor much longer than its peers sheds its callers and paces its applying. A primary hands over. [The journal](../a-crowded-replica.md) has the figures and the costs.

**Test.** `a_backup_that_every_commit_needs_and_that_cannot_apply_the_log_slows_nobody_else`, and two more in `crates/sim/tests/cluster/crowding.rs`.
