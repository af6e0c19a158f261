# S106: an import reports a payable line as refused, if no source has its last run

**Status:** fixed

**Found by** an independent test on real processes, by a model.

**How it showed.** A line was refused, and a later run paid two identical ones. No source of the restore had that run. With the refused line taken out, as the recipe says, one of the others took its ID and its outcome.

**Cause.** Identical lines are told apart by their order. [W301](W301.md)'s fix keeps their count, but here the count was lost too.

**Fix.** On a restored ledger, the import stops if a group of identical lines has grown, and one of them was refused before the ledger was opened. It asks for a new name for those that are still to be paid.

**What is left.** If the group has not grown, the file is the same bytes as the one that was refused, on the same ledger as if the later run had never been made. It gets that file's answer, which says how to pay the line.

**Test.** `a_line_does_not_inherit_a_refusal_when_no_source_has_the_last_run`
