# B10: a restore takes an abandoned recovery for the ledger

**Status:** fixed

**How it showed.** `recover` was run on two disks and abandoned. The real disks went on to position 522. `archive verify`
passed, and `restore --yes` kept 22 entries.

**Cause.** Both took the highest generation, and looked at no other incarnation.

**Fix.** If an earlier incarnation's log continues the chosen one's by hash, the plan keeps it too. Any other incarnation
that is not superseded, and whose log is not part of the kept one, draws a warning that names it. `verify` fails if such a
log has later entries. The running cluster is not stopped by a later recovery, since a recovered staging copy could then stop
the real one.

**Test.** `a_restore_does_not_take_an_abandoned_recovery_for_the_ledger`

**Cost.** After a recovery that gave up archived entries, the next restore needs `--confirm`.

**Review.** The script passes, and an abandoned salvage draws the same warning. An interrupted restore could silence it: [B34](B34.md).
