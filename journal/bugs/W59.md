# W59: the return of a pruned payment needs the archive

**Status:** open

**Found by** the project's own test of returns, when [K48](K48.md) was fixed, by a model.

**How it showed.** A return with a stored `original` was refused while the archive was down. The manual had promised that it never needs one.

**Cause.** Only the logged payment shows that an `original` is not forged.

**Fix.** None yet. [The options](../forged-returns.md) are with K48's, which was the worse bug.

**Test.** `known_bug_w59_a_stored_original_needs_no_archive`

**Cost.** None.
