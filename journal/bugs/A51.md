# A51: another cluster's disk is written to, if that cluster sends to its address

**Status:** fixed

**How it showed.** A replica was started on a disk of another founding, whose own cluster was running and had this replica's address. It left
standby, rewrote its superblock, and never stopped. A reviewer had suspected it from reading.

**Cause.** `Founder::observe` counted a peer of the disk's founding before that process had echoed our boot ID, and preferred its claim to the real peer's.

**Fix.** Only a process that has echoed our boot ID counts towards leaving standby, and no other replaces such a process's recent claim.

**Test.** `a_disk_of_another_cluster_is_not_written_to_although_that_cluster_sends_to_its_address`

**Cost.** None.

**Review.** Real replicas left standby beside 2245b39e and a407ea2a, in cold starts and rolling ones. Nothing found.
