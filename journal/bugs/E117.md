# E117: a cold start of three waits for the archive beside one very old disk

**Status:** open, untouched

**How it showed.** Seed 723000020001414. One disk was rolled back to history that the other two had pruned, and the only store hung. No view formed.

**Cause.** A cold start of three needs every report, and a report whose commit point cannot be compared counts for nothing (rule 17). The others said that they had no hash for it.
Why they had kept none in that run was not traced; the test removes their notes.
It is [a limit](../../docs/design/foundings.md#limits) that costs six replicas one voter, and three their view.

**Fix.** None was tried. The disk cannot be told from a copy's without the hash, so a replica would have to keep more hashes of pruned history.

**Test.** `known_bug_e117_three_replicas_start_beside_a_very_old_disk_while_the_archive_is_down`

**Cost.** None.
