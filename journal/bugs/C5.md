# C5: after the ID window, `import`'s advice pays the whole file again

**Status:** open, partly fixed

**How it showed.** A line was corrected a day later, and got `TOO_OLD` with the advice to check its date. With the current date,
the 100 other lines were paid again.

**Cause.** The archive is not searched for a line that is dated inside the window, and the advice pointed at the date.

**Fix.** The error says to leave the dates alone, and to put only those lines in a new file. `import` also stops before it sends
anything if any line is found under an earlier date, as the corrected line then is.

What remains: a file that is given a new date when none of its lines is left in the window is paid again, although the help and the
documents forbid the new date. Only a search of all history tells it from a new file, and avoiding that search is the date's purpose.
An import with no date makes the search, and is safe. A look back of fixed length would only move the limit. A full fix needs the ledger
to remember the name of each import for ever, which is a new kind of entry.

**Test.** `an_import_that_is_corrected_after_the_window_is_not_paid_again_under_a_new_date`,
`known_bug_c5_a_file_that_has_left_the_window_is_not_paid_again_under_a_new_date`

**Cost.** A run with a later `--created-at` than the first is refused.

**Review.** The advice is now safe to follow. The remaining case was run, and pays twice, so the bug is listed as open.
