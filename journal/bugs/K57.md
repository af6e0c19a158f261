# K57: a copy's disk on a standby holds up a cold start

**Status:** open, partly fixed

**Since [one machine for each member](../one-machine.md),** a copy of the directories cannot run, and so seats nobody. What remains takes images, or a cluster with no founding files.

**Found by** a review of the known limits, by a model.

**How it showed.** A standby ran on the disk of a copy that had seated it. It never stopped, and five voters with right disks started cold and served nothing.

**Cause.** The two sides disagreed about its place, so each dropped the other's messages before any hash was compared.

**Fix.** A member that has echoed our boot ID in its claim of a roster has its hashes compared, under the place that our roster gives it. Nothing else in its messages is used.
It stops once four of its own roster's voters differ from it, and the start then goes on. Having the voters ignore it at once lost payments ([W130](W130.md)).

If the real cluster has committed nothing since the copy, no hash differs. Those are also the disks of a real successor beside old ones, so that start still waits until every seat answers or the standby is stopped, as the status says.
A forked replica with a later view can still cost one view change when it starts, since its refusal may arrive before its hash.

**Test.** `a_copys_disk_on_a_standby_holds_up_no_cold_start_of_five_right_disks`, `a_copys_disk_on_a_standby_stops_whichever_log_is_longer`. What remains: `known_bug_k57_a_copys_disk_on_a_standby_holds_up_no_idle_cluster`

**Cost.** One more look-up of a boot ID for each message.
