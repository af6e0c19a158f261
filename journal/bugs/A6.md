# A6: `recover` gives up payments that the archive holds

**Status:** fixed

**How it showed.** Four disks were lost while the other two were behind. `recover` kept 10 of 510 payments and said that it
dropped nothing, although the archive had them all.

**Cause.** It never read the archive.

**Fix.** `Plan::verify` refuses a plan if a store has more than the kept log, or another branch, and points to `restore
--salvage`. A store that is empty or does not answer is a refusal too. A replica notes its stores in its directory, so a plan with
no proof is checked even if `--archive` is left out. `--no-archive` is for stores that are gone for good. A third of the random
disasters now have an archive.

**Test.** `a_recovery_is_refused_if_the_archive_has_more_than_the_disks`,
`a_recovery_reads_the_archive_that_the_replicas_ran_with_and_gives_up_nothing_in_it`

**Cost.** A new file, `archive-urls`, which older releases ignore. A recovery needs the stores to answer, or a flag.
