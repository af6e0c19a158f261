# S602: a spreadsheet retypes the references of `cycle export`

**Status:** fixed

**Found by** an independent test of 0.6.0. `000417`, `1E5` and `1/2` were written bare, so a spreadsheet would make numbers and dates of them.

**Cause.** There were two ways to escape a cell. `export` prefixed all text, and `cycle export` only what looked like a formula.

**Fix.** The second is deleted. No list of patterns would do, since "Jan 5" and "TRUE" are retyped too, and differently in each locale.

**Test.** `another_banks_reference_cannot_start_a_formula_or_reorder_a_line` now has those references.

**Cost.** Every reference begins with an apostrophe. A reader already had to remove one.
