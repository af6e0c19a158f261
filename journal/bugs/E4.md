# E4: after a restart on full disks, reads stopped

**Status:** fixed

**How it showed.** Replicas that were restarted below half the reserve stopped replaying short of the commit point, and answered no read.

**Cause.** Applying waits for finished segments to be flushed, and no maintenance ran below half the reserve, although those tables were already on
the disk.

**Fix.** On a full disk, the tasks that stall the applying of committed entries still run. Compactions do not.

**Test.** `a_restart_on_full_disks_replays_all_the_segments_since_the_checkpoint`

**Cost.** A table that was not yet written may take some of the reserve.

**Review.** The fix was read, and its scripts were run again. Nothing was found.
