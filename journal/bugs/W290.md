# W290: an old `--take-over` ends a live run's turn after a restore

**Status:** fixed

**Found by** an independent test of the fixes, by a model.

**How it showed.** A script kept a `--take-over` that had been true. After a restore a later run's turn had a lower position, and the script ended it. Two versions of the file ran together, and 50 lines were paid twice. 0.4.0 does it too.

**Cause.** As in [W242](W242.md), a position alone named the entry.

**Fix.** The word counts only in its incarnation. On a restored ledger the refusal gives `POSITION@INCARNATION`. An outdated word is ignored, and not refused, so that a script still runs when no turn is in its way.

**Test.** `a_restore_to_a_refused_line_keeps_its_record_and_an_old_take_over_ends_no_turn`

**Cost.** A script that makes up its own position on a restored ledger must add the incarnation.
