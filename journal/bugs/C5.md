# C5: after the ID window, `import`'s advice pays the whole file again

**Status:** fixed

**How it showed.** A line was corrected a day later, and got `TOO_OLD` with the advice to check its date. With the current date,
the 100 other lines were paid again.

**Cause.** The archive is not searched for a line that is dated inside the window, and the advice pointed at the date.

**Fix.** The error says to leave the dates alone, and to put only those lines in a new file. `import` also stops before it sends
anything if any line is found under an earlier date, as the corrected line then is. A file that is given a new date when none of
its lines is left in the window still cannot be told from a new file, short of searching all of history on every import. The help
and the documents forbid that.

**Test.** `an_import_that_is_corrected_after_the_window_is_not_paid_again_under_a_new_date`

**Cost.** A run with a later `--created-at` than the first is refused.
