# B67: intact entries are called lost after 4,000 blocks with no header

**Status:** fixed

**How it showed.** From the inventory of limits. Over 4,000 log blocks in a row have lost their headers on every disk, and are in no store. Every entry is intact, but writes are refused.

**Cause.** A header is rebuilt from the block before, so splicing begins at an intact block. It holds every copy of the row in memory, and looks back at most 16 MiB.

**Fix.** Beyond 4,000 blocks, the search goes back 500 at a time, keeping none, until it finds a block to start from. It then comes forward again, keeping only the
candidates for the latest block's hash. That repairs the last 4,000 of the row, and the next search does the rest. A request for such a piece names the piece's
last address, so the message is unchanged and any release answers it. The search of a store for a block to start from has no limit either. [B77](B77.md) is the same bug in a salvage.

**Test.** `a_row_of_over_4000_blocks_with_no_header_is_spliced`, `a_row_with_no_header_that_is_too_long_for_memory_is_spliced_from_several_disks`

**Cost.** The start of such a row is read twice for every 4,000 blocks in it.

**Review.** Only read, and its tests were run. The previous release's code for answering a request for a piece differs only in having no overflow area.
