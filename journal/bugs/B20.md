# B20: `--history all` leaves out old ID indexes

**Status:** fixed

**How it showed.** On a ledger restored with all its history and started without the archive, late retries and look-ups got
`UNAVAILABLE` for good.

**Cause.** The restore did not copy the index runs that had left the ID window, and a replica would have deleted them.

**Fix.** The restore copies them. A restored ledger that has all its history and no archive keeps, scrubs and repairs them
like any other table, so a rebuilt replica gets them too.

**Test.** `a_ledger_restored_with_all_its_history_answers_late_retries_without_an_archive`,
`a_ledger_restored_with_all_its_history_can_drop_its_archive_later` (deleted in 152b6a5f)

**Cost.** Disk: those runs. A restored cluster that has run with an archive, has pruned nothing, and is then started without
it, recomputes the runs that it deleted by a replay.

**Review.** Broken and mended. A run that no replica had was never recomputed: each replica replayed from its newest checkpoint, once a second
for ever. The replay now starts before the run was made.
