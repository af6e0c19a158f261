# G11: an altered file is paid again if its first run left no marker that the caller can see

**Status:** open, untouched

**How it showed.** The operator's payment of `000417` was logged as the level 3 release imports it. The bank then imported `417` under the same name, and paid it again.

**Cause.** The search for altered lines runs only if the name is known to have run. A bank cannot see the marker that the level 3 release logs for the operator, and older releases
logged none. Such a run shows only by an unaltered line: any line within the window or in a small archive, and otherwise the first.

**Options, none built.** Only the debited accounts' whole statements tell that name from a new one. Every new name would have to read them, for good, and be refused if that takes too long
or the archive is down. That would stop ordinary payrolls on any old ledger. Reading only the window's statements would narrow the fault, but one busy account's are already too long.

**The best design, not built.** Reading the window's statements would pass the test below, and leave the bug for any older run. Reading all of them would break
`without_the_archive_an_old_name_stops_and_a_new_name_is_paid`. The command needs the ledger to say where unmarked runs can be:

1. From level 4, the ledger refuses a version 8 ID from the operator that debits a bank, unless its request says that a marker was logged for that bank. The level 3 command can then leave no more hidden runs.
2. One background pass over the earlier history indexes each accepted transfer with a version 8 ID by its two likenesses, in every form that a spreadsheet saves. The replicas keep that index, as they do undated IDs.
3. An import looks up each unsent line there, derives the IDs that its name would give each match, and stops if one is the match's own. That reads neither a statement nor, without a match, the archive.
4. Until the pass ends, a new name is refused at once, with the pass's progress and the advice to give a file that was never sent an `id` column.

**Test.** `known_bug_g11_an_altered_file_is_noticed_although_its_first_run_left_no_marker`
