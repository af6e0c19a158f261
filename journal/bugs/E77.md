# E77: disks that filled during a state transfer never counted after a restart

**Status:** fixed

**How it showed.** In a review of [E5](E5.md). Two replicas had begun to fetch a checkpoint when their disks filled, and then restarted. When the primary died, five
replicas were up and no read was answered.

**Cause.** A restarted replica counted only once it had its whole checkpoint, and a full disk fetches no more of it.

**Fix.** While its disk is too full to grow, a replica that was not empty counts once it has verified the log after that checkpoint. One that had not restarted already did.
It still answers no read itself.

**Test.** `reads_go_on_when_two_disks_fill_during_a_state_transfer_and_restart`

**Cost.** None.

**Review.** A payment was read on the word of two such disks. It survived a power cut, an old disk and a start of four replicas, in twelve combinations.
