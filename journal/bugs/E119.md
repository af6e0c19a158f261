# E119: reads can stop when all six disks fill under load

**Status:** fixed

**Found by** a run of fresh seeds, by a model.

**How it showed.** Seed 725000000006486, one of about 31,000 with six replicas. All six disks were full, and no replica answered a read. No loss showed.

**Cause.** Applying waits while too many tables are unwritten, and reads wait for it. If the disks fill then, the tables are never written. The seed stopped showing the bug when the timing of runs changed, but a script gives its state.

**Fix.** On a full disk, applying goes up to 8,192 blocks past that wait. That is as far as the default window lets the log get ahead.

**Test.** `reads_go_on_when_all_six_disks_fill_under_load`

**Cost.** A replica with a full disk may keep the tables of another 32 MiB of log in memory, which is two thirds of a standard segment. This was not measured.
