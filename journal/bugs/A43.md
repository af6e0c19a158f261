# A43: a slow disk stretches the ten seconds for unreadable sectors

**Status:** fixed

**How it showed.** In seed 7730000337, with three replicas, each attempt to read a disk took 3.5 s. The replica waited for ten attempts
before it gave up its bad sectors, and no view formed in time.

**Cause.** Every attempt counted for a second at most, so that a pause of the process would not use up the wait.

**Fix.** Only the longest attempt is capped. That uncovered a second fault: a slow attempt could begin during an outage and end after
it, when the peers had formed a view, and the replica then gave up a sound disk. The last attempt must now begin after the cluster can do without the replica.

**Test.** `slow_attempts_to_read_bad_sectors_count_in_full`, `one_long_pause_does_not_make_a_replica_give_up_on_its_sectors`,
`replicas_that_cannot_get_at_their_files_change_nothing_however_long_that_lasts`

**Cost.** One more attempt, if the peers come up only after the ten seconds.

**Review.** Slow disks with unreadable slots were among the random starts of [A98](A98.md)'s review. Nothing was found.
