# G11: an altered file is paid again if its first run left no marker that the caller can see

**Status:** open, untouched

**How it showed.** The operator's payment of `000417` was logged as the level 3 release imports it. The bank then imported `417` under the same name, and paid it again.

**Cause.** The search for altered lines runs only if the name is known to have run. A bank cannot see the marker that the level 3 release logs for the operator, and older releases
logged none. Such a run shows only by an unaltered line: any line within the window or in a small archive, and otherwise the first.

**Options, none built.** Only the debited accounts' whole statements tell that name from a new one. Every new name would have to read them, for good, and be refused if that takes too long
or the archive is down. That would stop ordinary payrolls on any old ledger. Reading only the window's statements would narrow the fault, but one busy account's are already too long.

**Test.** `known_bug_g11_an_altered_file_is_noticed_although_its_first_run_left_no_marker`
