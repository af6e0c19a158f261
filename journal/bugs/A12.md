# A12: stray sectors in two slots give a replica another identity

**Status:** open, partly fixed

**How it showed.** With its own superblock destroyed, a replica believed two sectors of an earlier founding. It stopped as foreign, or,
if alone, served an empty ledger and overwrote its log. Two slots of a peer made it refuse its own directory.

**Cause.** Only a superblock in a single slot was doubted, and only one stray was ever dropped.

**Fix.** Strays are dropped in a loop. A superblock in three slots or fewer needs an intact log block of its ledger. One that names
another replica is dropped if it is one update's pair, or if the rightful owner has a slot too. A lone replica also disbelieves any
superblock that has no entries, beside another ledger's log. Three or more slots of a peer, with none of the replica's own, are still
refused: that is what the peer's own damaged directory looks like.

One or two slots of a peer beside unreadable slots, with none of the replica's own, look like that too. The replica then waits for the
unreadable slots, and `recover` refuses the directory.

Both remainders stop one replica and lose nothing. The slots alone cannot settle them, but something that no sector fault can forge
would: a file whose *name* gives the replica's number. That is what to try next. Until then random simulations avoid both.

**Test.** `strays_in_a_few_slots_do_not_outweigh_the_log`, `strays_in_two_slots_are_not_believed_on_a_disk_that_has_no_log`,
`a_lone_replica_does_not_overwrite_its_log_on_the_word_of_stray_sectors`,
`stray_slots_of_peers_do_not_make_a_replica_refuse_its_own_directory`. Still failing:
`known_bug_a12_three_stray_slots_do_not_make_a_replica_refuse_its_own_directory`,
`known_bug_a12_stray_slots_beside_unreadable_ones_do_not_keep_a_replica_waiting`

**Cost.** A disk with no log and three destroyed slots is empty. A peer's directory that has four destroyed slots and is started under
the wrong number is rebuilt, and not refused.

**Review.** The two remainders are bugs, not proved limits, and now have expected failures. One planted bug was no longer caught, and has a new test.
A random simulation reached the second through lost superblock writes, so its restraint now lasts until the superblock is whole again.
