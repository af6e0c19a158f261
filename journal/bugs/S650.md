# S650: `open` after an unfinished load succeeded, and could not be undone

**Status:** fixed

An independent test of 0.6.0 found it. The recipe ran `open` after a load that had stopped at its third line.

The ledger could not tell a loader that had finished from one that was killed. A run that succeeds now ends with a `BeginLoading` for a reserved client ID. That needs no level and no new state, and it also stops any rival run.
`mendlog open` refuses unless that is the last one, or it is given `--unfinished-load`. A restore or a recovery clears the mark, since it may have lost part of the load. `EndLoading` in the API is as it was.

`load` on an open ledger under the two-person rule also advised lifting the rule. It now says that the ledger is open.

Test: `a_bad_line_is_named_and_the_load_goes_on_once_it_is_corrected`.
