# E109: the offline tools dropped a last block whose header had only its hash left

**Status:** fixed

**How it showed.** In the review of [E106](E106.md). A disk had lost its superblock, and bytes 16 to 63 of its last block were zeroed, in the log or in the overflow area.
`recover` and `restore --salvage` left that batch out. It takes as many faulty disks as [E110](E110.md). Running replicas kept the batch.

**Cause.** A plan tried a header's hash only if the header also had the right ledger or index.

**Fix.** It is also tried if the first entry's checksum fits the ledger and the index.

**Test.** `the_offline_tools_keep_a_last_block_whose_header_has_only_its_hash`

**Cost.** None.

**Review.** Read only. The hash that is tried still has to match, so no other block can get in.
