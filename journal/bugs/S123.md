# S123: the runbook lets a successor have the dead member's address

**Status:** fixed

**Found by** an independent test of the runbooks, by a model.

**How it showed.** `member replace 2=3@HOST:7500`, with the dead member's own address, was refused because member 2 is there.

**Fix.** The runbook now says that such a successor needs another peer port. Letting it take the leaver's address would suit a rebuild in place better, and has not been built.

**Test.** None, since only the document has changed.
