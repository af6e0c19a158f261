# A6: `recover` gives up payments that the archive holds

**Status:** fixed

**How it showed.** Four disks were lost while the other two were behind. `recover` kept 10 of 510 payments and said that it
dropped nothing, although the archive had them all.

**Cause.** It never read the archive.

**Fix.** `Plan::verify` refuses a plan if a store has more than the kept log, or another branch, and points to `restore
--salvage`. A store that is empty or does not answer is a refusal too. A replica notes its stores in its directory, so a plan
is checked even if `--archive` is left out. `--no-archive` is for stores that are gone for good. A third of the random
disasters now have an archive.

A note may be lost, and cannot name a store that was added after its replica last ran. So a plan with no proof is refused until it is given one
of the two flags. The stores of all the notes are read, and not only the first's.

**Test.** `a_recovery_is_refused_if_the_archive_has_more_than_the_disks` (deleted in 6033abcc),
`a_recovery_reads_the_archive_that_the_replicas_ran_with_and_gives_up_nothing_in_it`,
`a_proof_from_old_disks_does_not_excuse_a_recovery_from_reading_the_archive`,
`a_recovery_without_a_proof_asks_for_the_archive_if_an_older_release_may_have_run`,
`a_recovery_asks_for_the_archive_if_every_disk_has_lost_its_note_of_it`,
`a_recovery_asks_for_the_archive_if_its_disks_last_ran_before_a_store_was_added`,
`a_recovery_reads_a_store_that_only_a_later_directory_has_noted`

**Cost.** A new file, `archive-urls`, which older releases ignore. A recovery needs the stores to answer, or a flag. Without a proof it needs a flag even
if the ledger never had an archive, since its disks are then the same as those that missed the adding of one.

**Review.** Two ways round it are now closed. A proof from old disks skipped the noted stores. Disks of an older release note none, and
got only a warning. A second review showed the lost notes.
A third showed that disks from before a store was added still got only a warning, so no note now excuses the flag.
A fourth read that change, saw its planted bug caught, and found nothing.
A fifth saw three of its tests fail without that change, and showed two ways in which the archive was still given up: [A116](A116.md) and [A117](A117.md).
