# A133: the offline tools left out vouched blocks whose headers were destroyed

**Status:** fixed

**How it showed.** In the review of [A130](A130.md). A batch's only copy was in an overflow area, with its entries intact and its headers destroyed. Running replicas spliced it,
but `recover` and `restore --salvage` left it out.

**Cause.** A survey placed a block of the area by its header, and ignored the head that the superblock had vouched for.

**Fix.** If the last vouched block cannot be rebuilt, the survey takes the vouched log for the disk's own. It places damaged blocks by counting back from the log's end.
The disk is still no witness. If the superblock is lost as well, nothing names the block, as in the log ([A31](A31.md)).

**Test.** `the_offline_tools_keep_vouched_blocks_whose_headers_are_destroyed`

**Cost.** A survey of a vouching disk reads the area once more.

**Review.** A zeroed header, and two flipped bits in one, in a middle and in the last block. Both tools kept the batch, but see [A134](A134.md).
