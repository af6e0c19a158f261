# H32: `recover` refuses a sound disk that stopped just after a checkpoint

**Status:** fixed

**How it showed.** Disaster 808000023000109, with one replica, and two others: "the archive goes further than any of these disks can be brought in place".

**Cause.** The manifest had reached the disk before any superblock recorded its commit. The planner stopped its walk there, so no disk's commit point lay on the chain.

**Fix.** The walk now passes over checkpoints beyond the disks' furthest commit.

**Test.** `a_disk_is_recovered_although_its_newest_manifest_is_beyond_its_recorded_commit`
