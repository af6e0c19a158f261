# A149: a rebuilt replica counts before it has heard of the old addresses

**Status:** fixed

**How it showed.** It is what [A147](A147.md)'s fix left. With three replicas and the answer to the rebuilt one lost, no view formed after the primary restarted beside an empty disk.

**Cause.** The rebuilt replica denied addresses that it was never told of, so the primary's disk looked like a copy's.

**Fix.** A replica that has lost its state does not count until every peer in touch has said where it runs, and its note has that. It does not wait for
an earlier release or build, or for a note that cannot be written. It was not made to deny nothing instead: a copy's disk would then win beside it and an empty one.

**Test.** `rule_17_a_rebuilt_replica_that_was_not_yet_told_the_old_addresses_holds_up_no_start`, `a_replica_is_rebuilt_beside_an_earlier_build_that_never_says_where_it_runs` (deleted in 4ade8d25).
The expected failure lost those messages until the replica counted, which it now never would. So the test stops losing them after two seconds if the replica is still waiting.

**Cost.** A rebuild may take one more period of gossip and two more flushes. If a peer falls silent just then, the rebuild waits until that peer is out of touch.

**Review.** Beside real processes of two earlier builds, a rebuild counted within a second, with three replicas and with six. A one-way link holds up none with five or six:
`a_replica_is_rebuilt_although_a_link_to_one_backup_works_only_one_way`. With three, a replica that cannot hear a peer waits, as it does without this fix.
