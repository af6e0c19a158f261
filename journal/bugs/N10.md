# N10: dropping the `id` column pays a file again under the same name

**Status:** fixed

**Found by** an independent test of imports and stores, by a model.

**How it showed.** Both runs exited with 0. Regenerated IDs did the same.

**Cause.** Only derived IDs could be traced to a name, and only their lines took turns.

**Fix.** A run logs its client ID under its name, and every line of a named file takes turns. A column of IDs that has slipped by a row paid its last line twice, even with no name, and now stops the import too. See [the design](../import-after-edits.md).

**Test.** `a_paid_line_whose_id_is_dropped_or_replaced_stops_the_import`, `a_column_of_ids_that_has_slipped_by_a_row_stops_the_import`, `after_any_edit_kill_and_rerun_each_line_is_paid_once_or_the_import_says_why_not`

**Cost.** One undated ID and a turn for each such run. A similar payment under a new `id` needs a new name. Of an earlier release's runs with given IDs, only a name's first is recognised.
