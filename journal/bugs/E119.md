# E119: reads can stop when all six disks fill under load

**Status:** open, untouched

**How it showed.** Seed 725000000006486, one of about 31,000 with six replicas. All six disks were full, and no replica answered a read. No loss showed.

**Cause.** Not established. Five replicas had applied less than was committed, and the sixth was in no view. They may have stopped applying because too many indexes were
unwritten, as in [E116](E116.md), although here every replica had a checkpoint.

**Fix.** None was tried, for lack of time.

**Test.** `known_bug_e119_reads_go_on_when_all_six_disks_fill_under_load` first ran the seed, which stopped showing the bug when the timing of runs changed. It is now a script that lets the log get ahead of the checkpoints and then fills the disks.
That gives the seed's state, with replicas that have a checkpoint and have stopped applying, so unwritten tables are enough to cause it.

**Cost.** None.
