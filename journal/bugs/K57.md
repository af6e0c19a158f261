# K57: a copy's disk on a standby holds up a cold start

**Status:** open

**Found by** a review of the known limits, by a model.

**How it shows.** A standby runs on the disk of a copy that seated it. Five voters with right disks start cold, and serve nothing.

**Cause.** The standby claims a later roster, which the voters doubt but do not rule out while one of them is missing.

**A fix, not yet tried.** Compare logs whatever the places, and stop the standby.

**Test.** `known_bug_k57_a_copys_disk_on_a_standby_holds_up_no_cold_start_of_five_right_disks`. It does not cover the view change that a forked replica costs at each start.
