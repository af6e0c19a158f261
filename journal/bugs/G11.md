# G11: an altered file is paid again if its first run left no marker that the caller can see

**Status:** fixed

**How it showed.** The operator's payment of `000417` was logged as the level 3 release imports it. The bank then imported `417` under the same name, and paid it again.

**Cause.** The search for altered lines runs only if the name is known to have run. A bank cannot see the marker that the level 3 release logs for the operator, and older releases
logged none. Such a run shows only by an unaltered line: any line within the window or in a small archive, and otherwise the first.

**Options.** There are two kinds of hidden run, and they need different cures. Only the chosen options were built.

| The operator's run with the level 3 command, even after the raise | Verdict |
|---|---|
| The ledger refuses the operator's unannounced version 8 IDs, or that command's marker | Breaks a released command, and the first also any program with such IDs |
| The ledger notes when each sender used unannounced version 8 IDs | Work on every payment's path. One in 64 IDs of 128 random bits looks like version 8, so such a bank would be in doubt for good |
| **A bank may look up the operator's marker** | Chosen. That command always logged one. A bank that guesses a name learns when the operator first used it, and a name that both use costs the bank a search |

| A run by a release before level 3 | Verdict |
|---|---|
| A background pass indexes old version 8 transfers by their likenesses | No user need ever be asked, but it is a new index, kept for good, for one command |
| Read only the window's statements | Leaves the bug for any older run |
| **Read the statements from below level 4; if that does not fit in the deadline, ask for `--never-imported NAME`** | Chosen. A ledger founded at level 4 reads nothing. The flag repeats the name, so it cannot be left in a settings file |

**Two more of the kind,** found while fixing it. Both came from cutting a long search down to the file's first line.
An unaltered line below new ones was paid again; the statements now show it. So could a line with a random `id` that the operator had paid; that search is no longer cut down.
To keep it short, a bank is now told in which stretch of history the operator has forgotten IDs.

**Not covered.** A command from before level 3 that is still used after the raise. The changelog makes retiring those a step of the raise.
A statement that is too long is refused only at the deadline, since nothing tells its length beforehand.

**Tests.** `an_altered_file_is_noticed_although_its_first_run_left_no_marker`, `a_bank_notices_an_altered_file_that_the_operator_ran_with_the_level_3_command`,
`a_new_name_that_cannot_be_checked_in_time_runs_with_a_longer_deadline`
