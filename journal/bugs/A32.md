# A32: after the fix for A4, a replica that was merely away waits for the archive

**Status:** fixed

**How it showed.** One replica was down while the others pruned past it. With the archive down it never rejoined, so it and three
others did not serve. That breaks "any four replicas keep serving" and "no payment ever waits for the archive".

**Cause.** Since [A4](A4.md), a checkpoint is taken only once a peer has compared our commit point. That hash was only in the archive.

**Fix.** Before it prunes, each replica writes to a file the hashes of 4,096 blocks on each side of every peer's last known commit point, and answers
from them if the archive does not. It notes those commit points too, and reads the hashes from its segment indexes, so neither restarts nor a peer's lag
make it forget. A replica that has not been in a view since it started confirms a peer in that way only with others' support, since a copy keeps the same hashes.
Only a disk that was rolled back further, or peers that have all lost their files, still need the archive.

**Test.** `four_serve_without_the_archive_although_one_was_away_while_the_others_pruned`,
`a_replica_that_was_away_rejoins_restarted_peers_without_the_archive`,
`four_start_cold_without_the_archive_although_two_left_long_before_the_others_pruned`,
`rule_17_a_pruned_copy_does_not_win_by_the_hashes_that_it_has_kept`

**Cost.** About 200 kB of memory for each absent peer, and twice that on the disk. Pruning waits for that write, unless it fails.

**Review.** By reading only. Two pruned copies can confirm two real replicas by their kept hashes while the archive is down, but only if they extend the real log.
They are then doubted, unless they ran at the same addresses, which is what [A30](A30.md) leaves.
