# A135: the offline tools lost a block that was misdirected within an overflow area

**Status:** fixed

**How it showed.** In the review of [A131](A131.md). A batch's only copy was in an overflow area, with one intact block in the wrong place. `recover` reported the batch
as kept, but the recovered cluster never served. `restore --salvage` left the batch out.

**Cause.** A survey reads the whole area, but both tools then looked for each block only in its own place.

**Fix.** Both look in the whole area. Running replicas still look only in a block's own place, as in the log. They wait, and `recover` then keeps the block.

**Test.** `the_offline_tools_keep_a_block_that_was_misdirected_within_an_overflow_area`

**Cost.** Applying a plan reads the area once more. A salvage that lacks a block holds the areas in memory, up to 32 MiB for each disk.

**Review.** Misdirected blocks were only read about. Making the area unreadable instead found [E107](E107.md).
