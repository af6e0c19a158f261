# A12: stray sectors in two slots give a replica another identity

**Status:** fixed

**How it showed.** With its own superblock destroyed, a replica believed two sectors of an earlier founding. It stopped as foreign, or,
if alone, served an empty ledger and overwrote its log. Two or three slots of a peer made it refuse its own directory, and beside
unreadable slots they kept it waiting for ever.

**Cause.** Only a superblock in a single slot was doubted, and only one stray was ever dropped. And the slots alone cannot tell a few
strays from a peer's own damaged directory.

**Fix.** Strays are dropped in a loop. Each directory has a file whose name gives its ID, which no fault in a sector can forge, and that
settles whose a superblock in three slots or fewer is. Without that file, such a superblock needs an intact log block of its ledger. A lone replica
disbelieves any superblock that has no entries, beside another ledger's log. Random simulations now draw three strays, and unreadable
slots beside them.

**Test.** `strays_in_a_few_slots_do_not_outweigh_the_log`, `strays_in_two_slots_are_not_believed_on_a_disk_that_has_no_log`,
`a_lone_replica_does_not_overwrite_its_log_on_the_word_of_stray_sectors`,
`stray_slots_of_peers_do_not_make_a_replica_refuse_its_own_directory`, `three_stray_slots_do_not_make_a_replica_refuse_its_own_directory`,
`stray_slots_beside_unreadable_ones_do_not_keep_a_replica_waiting`, `a_peers_directory_is_refused_however_few_of_its_slots_are_left`

**Cost.** Format: one file at every level, which the level 2 release ignores unless the directory holds nothing else. A directory has
none until this release has run on it, and is judged by its slots meanwhile. A disk with no mark, no log and three destroyed slots is empty.
Four or more slots of a peer are still refused, as a copied `superblock` file must be.

**Review.** Deleted and copied marks held, and so did a peer's directory with one or two slots and a rollback to each earlier release.
Another founding's directory with two slots and no intact log was overwritten: [A45](A45.md).
