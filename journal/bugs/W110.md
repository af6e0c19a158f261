# W110: after a restore, an import that had a refused line cannot be run again

**Status:** fixed

**Found by** an independent test of the fixes, by a model.

**How it showed.** The operator was told that bank 1 had begun its file. A file with a refused chain was told that its lines had run in another chain.

**Cause.** From level 5 the operator's entry is found under its bank's ID too, and the import took it for the bank's. That needed no restore: a file with a refused line and a new one showed it. The plan also unlinked chains.

**Fix.** The import looks at who sent the entry, and a plan keeps chains linked. See [the design](../kept-refusals.md).

**Test.** `the_operators_own_refused_line_is_not_taken_for_its_banks`, `an_import_with_refused_lines_is_finished_after_a_restore`

**Cost.** None.
