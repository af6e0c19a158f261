# B77: a salvage gives up intact entries after 24 blocks with no header

**Status:** fixed

**How it showed.** Found beside [B67](B67.md). Thirty unarchived blocks in a row had lost their headers, and every entry was intact. The plan warned of a hole, and dropped them all.

**Cause.** A restore looked back only 24 blocks for one to start splicing from.

**Fix.** It goes on in pieces, as a replica does, with whatever the disks and the stores have.

**Test.** `a_salvage_splices_a_long_row_of_blocks_with_no_header`

**Cost.** Up to 128 MiB of memory while such a row is restored.

**Review.** It held for rows of 25, 1,023, 1,025 and 2,049 blocks, with each entry intact on only one disk of three: to the end and to a position, and one of them without
an archive. The restored clusters served. With one of the disks left out, each plan warned or refused.
