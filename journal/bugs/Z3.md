# Z3: a start that waits blames a start that never happened

**Status:** fixed

**Found by** an independent test with lying disks, by a model.

**How it showed.** One disk dropped its last writes before a power cut. The wait was right, but the status spoke of entries from after an unknown start.

**Cause.** `Findings::screen` reported a commit that no watermark explains as `Cause::UnknownStart`.

**Fix.** The text is chosen from the witnesses' reports, and speaks of a start only if they show one. A new `Cause` would be plainer, but it is sent to peers and kept in a note, and level 5 could not read it.

**Test.** `a_clones_disk_that_extends_an_idle_log_does_not_win_a_cold_start`

**Cost.** None.
