# E9: one bad archived index block hides intact entries

**Status:** open, partly fixed

**How it showed.** After one flipped bit in the only store, feeds stopped and a late retry got `UNAVAILABLE` for good, with a clean status.

**Cause.** A pass gave the table up, and nothing recomputed it.

**Fix.** The status now warns, and names `mendlog archive repair`, which replays the epoch on a scratch disk and uploads its epoch table and
segment indexes. The replicas do not do that by themselves. Their only way to replay lowers the floor and fetches the whole log since, which
may not fit, and would halt the cluster if it met a lost entry. Next: give a replica a scratch store for a replay of one epoch, and cover an
epoch's merged index run too, which the command does not.

**Test.** `the_operator_can_recompute_an_archived_table_that_is_lost`,
`known_bug_e9_a_lost_archived_index_is_recomputed_without_the_operator`

**Cost.** None.
