# N11: a repeated line is never paid after a killed import

**Status:** fixed

**Found by** an independent test of imports and stores, by a model.

**How it showed.** The paid lines were taken out of the file. An unsent line that said the same as one of them was reported as accepted earlier.

**Cause.** The ledger had no trace of identical lines that had not been sent.

**Fix.** A run first logs the size of each group of identical lines that it might send only in part. A file with fewer stops, until as many have run. See [the design](../import-after-edits.md).

**Test.** `an_unsent_line_is_not_taken_for_an_identical_one_that_a_killed_run_paid`, `after_any_edit_kill_and_rerun_each_line_is_paid_once_or_the_import_says_why_not`

**Cost.** One refused void for each such group, so at worst half as many entries again. A rerun makes one more look-up for each distinct line that has run. A run that an earlier release began has no such record.
