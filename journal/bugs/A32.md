# A32: after the fix for A4, a replica that was merely away waits for the archive

**Status:** open, partly fixed

**How it showed.** One replica was down while the others pruned past it. With the archive down it never rejoined, so it and three
others did not serve. That breaks "any four replicas keep serving" and "no payment ever waits for the archive".

**Cause.** Since [A4](A4.md), a checkpoint is taken only once a peer has compared our commit point. That hash was only in the archive.

**Fix.** Each replica keeps in memory the hashes of 4,096 blocks on each side of every peer's last known commit point, and answers
from them if the archive does not. That leaves the case in which every peer has restarted since, or last heard the replica when it
was already further behind than that. Then no reachable disk can tell it from a fork, and waiting is right. What to try next is to
write those hashes to a file before pruning.

**Test.** `four_serve_without_the_archive_although_one_was_away_while_the_others_pruned`,
`known_bug_a32_a_replica_that_was_away_rejoins_restarted_peers_without_the_archive`

**Cost.** About 1 MB of memory for each absent peer.

**Review.** It held with a store that hangs or refuses, when only one of the four still remembered. A remembered hash is the one that
the archive would give, so it lets no other disk in.
