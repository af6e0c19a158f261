# A120: `recover` still gives up what an earlier recovery's cluster has archived, if that log is not the longer

**Status:** fixed

**How it showed.** In the review of [A116](A116.md). A disk that had missed a recovery had a few uncommitted blocks. Its plan passed if the recovered cluster's clocks
had been slow, or if the store had lost that incarnation's origin object or its last block. With no fault in either, it passed if the disk was a deposed primary's,
whose last entry had a later time than a payment that only the recovered cluster had archived.

**Cause.** The check went by times and lengths, and only for listed incarnations whose very last block could be read.

**Fix.** For an incarnation of the disks' generation or a later one, the last intact block must be in the kept log, by hash. If it is a `Restored` entry, its parent must.
Incarnations are also found by their log objects.

**Test.** `a_recovery_that_was_missed_is_seen_although_its_clocks_were_slow`, `a_recovery_that_was_missed_is_seen_although_the_store_has_lost_its_origin`,
`a_recovery_that_was_missed_is_seen_although_its_last_block_is_damaged`, `a_recovery_that_was_missed_is_seen_if_it_archived_only_a_payment_from_before`,
`recoveries_in_a_row_are_not_refused_for_the_archives_of_the_earlier_ones`

**Cost.** If an abandoned recovery, or a recovered copy, has archived entries of its own in the store, a recovery needs `--no-archive`, in any
later generation too ([A191](A191.md)). This refusal comes last, so the disks' own archive has been checked by then.

**Review.** Its refusal names `--no-archive`, but hid any other: [A124](A124.md). A recovery after a restore to a point is not refused: `a_recovery_is_not_refused_for_what_a_restore_to_a_point_gave_up`.
