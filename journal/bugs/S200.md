# S200: the commands report as final a refusal that the ledger would later pay

**Status:** fixed

**Found by** an independent test of the fix of [S61](S61.md) on real processes, by a model, before any release had it.

**How it showed.** `mendlog pay` with a later `--original-date` was told of a final refusal or a conflict. Once the ID's owner had left the window, the same command paid. So did `import`.

**Cause.** They reported the answer of `CheckTransfers`, which logs nothing and so spends no name.

**Fix.** See [what the first version got wrong](../final-duplicates.md#what-the-first-version-got-wrong).

**Test.** `a_refusal_that_a_command_reports_has_been_made_final`
