# S601: a mistyped bank looks like one with nothing to show

**Status:** fixed

**Found by** an independent test of 0.6.0: `cycle unsettled --bank 77` said "nothing is unsettled", and exited with 0.

**Cause.** Only the commands that change something checked that the bank has an account.

**Fix.** `cycle unsettled`, `cycle show`, `cycle export`, `holds`, `account list` and `log` exit with 4. `log --follow` may wait for a new bank, and is left alone.

**Test.** `a_read_for_a_bank_with_no_account_does_not_pass_for_an_empty_one`, which fails with the earlier command.

**Cost.** One more read when `--bank` is given.
