# V18: `status --wait` spares a replica while the backups cannot reach each other

**Status:** fixed

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** The link between the two sites without the primary was cut. `--wait` exited with 0, and stopping the primary stopped all payments.

**Cause.** It read only the primary's list of peers.

**Fix.** Every seat must have heard every other in the last half second. Each gossips to all ten times a second.

**Test.** `no_replica_can_be_spared_unless_the_backups_hear_each_other`.

**Cost.** One cut link holds up a rolling restart, even where a view could form around it.
