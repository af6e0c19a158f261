# C5: after the ID window, `import`'s advice pays the whole file again

**Status:** open, partly fixed

**How it showed.** A line was corrected a day later, and got `TOO_OLD` with the advice to check its date. With the current date,
the 100 other lines were paid again. After that advice was mended, a file that was given a later date was still paid again.

**Cause.** The archive was not searched for a line that is dated inside the window.

**Fix.** `import` stops before it sends anything if any line has run under an earlier date. To learn that, it searches all history for the import's
*marker*, a refused transfer whose ID is made from `--name`, and which every run logs before its lines. If the name was used before the window, it searches for every line
from then on. It also searches for eight evenly spaced lines, with the first and the last, which find a file that has no name or that an earlier release imported.
If the search fails, nothing is sent. `--new` skips it.

Without a marker, only a search for every line is certain, and an import with no date makes that. So such a file is missed if it is given a later date, and is also
edited so that all eight lines are new. That remains open.

Searching for every line was tried. With a few small epochs in a local store, it took 10,000 lines about 18 s, against 1 s. It needs a read for each line in each epoch,
which at the planned load is hours for each day of history. Every daily file would then be given `--new`, and have no protection at all. Nor can the search be kept to the time
before the upgrade, because an old `mendlog import` can run against a new ledger.

**Test.** `a_file_that_has_left_the_window_is_not_paid_again_under_a_new_date`, `one_old_line_among_many_new_ones_is_not_paid_again_under_a_new_date`,
`a_file_that_left_no_marker_is_not_paid_again_under_a_new_date`, `without_the_archive_an_import_stops_unless_its_file_is_said_to_be_new`,
`an_import_that_is_corrected_after_the_window_is_not_paid_again_under_a_new_date`,
`known_bug_c5_one_old_line_of_a_file_with_no_marker_is_not_paid_again_under_a_new_date`

**Cost.** One more entry in the log for each named import. Once the window has moved, a dated file costs up to nine look-ups in each archived epoch. At the planned
load a day has 18 epochs, so at an estimated four round trips of 20 ms each that is up to 13 s for each day of history. A large ledger's daily files therefore need
`--new`, as does any dated file while the archive is down. Nothing else waits for the archive. A run with a later `--created-at` than the first is refused.

**Review.** It held for a bank's files: dated, undated, chained, imported four times at once, imported by the level 2 release, and after a restore. No bank's feed or statement
showed a marker. The search is serial, so the estimate is of the right order, and with the marker alone it would still grow with the archive. The remainder was confirmed.
