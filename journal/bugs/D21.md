# D21: a primary with more memory let banks outgrow the other replicas'

**Status:** fixed

**How it showed.** Found in review of [D11](D11.md), in the simulator. Banks filled the ID window beyond what a backup had memory for. Replicas differ
in memory whenever it is added one machine at a time, which is the advice for a full window.

**Cause.** The bound followed the primary's memory alone, and every replica holds the whole window.

**Fix.** Each replica tells its peers its own bound, and the lowest applies. That of a stopped peer counts until the primary restarts.

**Test.** `the_id_window_is_bounded_by_the_replica_with_the_least_memory`

**Cost.** Protocol: a new message, `WindowCapacity`, from wire version 11, which each replica sends about as often as its gossip. A value of
`--max-window-entries` that is too low on any one replica now refuses banks, and not only while that replica leads.

**Review.** The smallest replica was stopped, the window flooded, and the primary then stopped too. The new primary kept the bound
(`the_bound_and_the_reservations_in_the_id_window_outlast_a_failover`).
