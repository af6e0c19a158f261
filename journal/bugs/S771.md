# S771: a returning site fills the links of the replicas that commit

**Status:** fixed

**Found by** a trace of each replica's sending, in the production benchmark with narrow links.

**How it showed.** The p99 was three to four times the usual one while a site caught up.

**Cause.** Both replicas fetched the same log from the three serving backups, in overlapping answers of 2 MiB, behind which those backups' acks waited. After one late answer they asked the primary.
A replica that had only been cut off had no pace at all until it began to refuse callers, which could take 2 s.

**Fix.** A replica that the cluster can spare is paced from its first heartbeat, and asks for small parts that do not overlap. One replica of a site fetches for both.

**Test.** `the_missed_log_crosses_the_line_once_and_spares_the_primary`, `a_return_over_nearly_full_links_raises_the_p99_by_under_half` and `a_backup_does_not_wait_for_a_neighbour_that_is_stuck`.

**Cost.** One message in wire version 15. Beside a replica of 0.6.0, pulls are whole and each replica makes its own. A backup waits up to a second for a neighbour that is stuck.
