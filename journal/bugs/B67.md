# B67: intact entries are called lost after 4,000 blocks with no header

**Status:** open, untouched

**How it showed.** From the inventory of limits. Over 4,000 log blocks in a row have lost their headers on every disk, and are in no store. Every entry is intact, but writes are refused.

**Cause.** A header is rebuilt from the block before, so splicing begins at an intact block. It holds every copy of the row in memory, and looks back at most 16 MiB.

**Fix.** None yet. A higher limit only moves the problem. Next, splice forward from the intact block in pieces, keeping only each block's candidate hashes.

**Test.** `known_bug_b67_a_row_of_over_4000_blocks_with_no_header_is_spliced`

**Cost.** None.
