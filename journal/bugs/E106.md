# E106: a damaged byte in a header still hid the last block of an overflow area

**Status:** fixed

**How it showed.** In the review of [A136](A136.md). With three replicas, an old disk and a lost superblock, the area's last block had a byte of its parent, ledger or index inverted.
Running replicas lost the batch with no error, although its entries and its hash were intact. For the ledger and the index, `recover` and `restore --salvage` left it out too.
The same damage in the log lost nothing.

**Cause.** Only one bit of a header was mended. Without a superblock, a damaged block's index was sought only before the end of the log, which the area is ahead of.

**Fix.** The first entry's checksum shows the index, which is sought near the claimed one and up to 32 GiB beyond the log. An empty replica reports a batch that ends in such a block,
by the hash in its header, and the candidate splices it. For a destroyed hash, see [E110](E110.md).

**Test.** `a_damaged_parent_ledger_or_index_does_not_hide_the_last_block_of_an_overflow_area`, `a_damaged_hash_in_an_overflow_area_does_not_hold_up_replicas_that_have_the_batch`

**Cost.** Up to 1,026 checksums for each damaged block of the area. With three or five replicas, a cold start can now wait for a batch whose hash is damaged there, where it dropped it.

**Review.** More of the header was destroyed, which found [E109](E109.md), [E110](E110.md) and [E111](E111.md). Rule 8 set a wrong hash aside, but then dropped a batch of one block.
