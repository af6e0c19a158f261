# U17: a spreadsheet's save revives a refused line

**Status:** fixed

**Found by** an independent test of the clients and connectors, by a model.

**How it showed.** A refused line was paid from a new file, as the import advises. A spreadsheet then turned its `000417` into `417` in the first file, and a rerun paid it again.

**Cause.** Altered lines were looked for in statements, which have no refusals.

**Fix.** Before an import reports a refusal, it logs a marker under all that the line says but its reference. A new line stops the run if such a marker names a line that the file lacks. Other corrections still run. Reading the feed since the name's first run was rejected, since nothing bounds its length.

A refusal by an earlier release's command gets its marker only when the unaltered file is run again.

**Test.** `a_rewritten_reference_does_not_revive_a_refused_line`

**Cost.** One entry for each refused line that has no `id` ([U35](U35.md)), and one more look-up for each unpaid line of a name that has run.
