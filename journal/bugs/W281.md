# W281: a pause of the callers ends the wait of old machines

**Status:** fixed

**Closed by [one machine for each member](../one-machine.md).** A caller on its member's machine is no copy, so its watermark is kept like a voter's, in the `shortfall` note, with no timer: `no_silence_of_the_callers_and_no_restart_ends_the_wait_for_them`.
Without founding files the timer remains, and three old disks are beyond the bounds. The rest of this page is from before that.

**Found by** an independent test of the fixes, by a model.

**How it showed.** Old machines were waiting for two voters that they could not call back, as in [W183](W183.md). Those two were paused for one second, and the old machines served without 20 payments.

**Cause.** A caller's commit point was forgotten after one peer timeout.

**Fix.** It is now remembered for 30 s, which covers a short pause or a restart of the caller. A longer silence still ends the wait, and so does a restart of the old machines during it.

Keeping it for good, in a note, was rejected by reading. A caller may be a copy's, and a copy that has been stopped is as silent as a voter that is paused. One stray message would then hold every cold start that lacks that seat. Closing the gap takes an operator's command to end the wait, which was not built.

**Test.** `known_bug_w281_a_long_pause_of_the_callers_does_not_end_the_wait_for_them` (deleted in a11c021d). `a_short_pause_of_the_callers_does_not_end_the_wait_for_them` shows the part that is fixed.

**Cost.** A cold start that a copy holds up goes ahead 30 s after that copy is stopped, and not at once.
