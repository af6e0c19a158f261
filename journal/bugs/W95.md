# W95: an import that a restore has undone blocks the corrected file

**Status:** fixed

**Found by** an independent test of the fixes, by a model.

**How it showed.** The corrected file was told that another version had not finished.

**Cause.** An import's markers are refused voids, so the fix of [K30](K30.md) kept them.

**Fix.** A plan leaves them out, at no cost.

**Test.** `a_restore_keeps_no_marker_of_an_import_that_it_undoes`
