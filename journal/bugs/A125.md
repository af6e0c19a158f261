# A125: `recover` overwrites a damaged block with no report and no copy

**Status:** fixed

**How it showed.** In the review of [A122](A122.md). A disk with no superblock had the last copy of two acknowledged payments, one of them damaged. Its overflow area
had an abandoned block in that place. The plan kept that block, without a proof, and wrote it over the other payment.

**Cause.** A damaged block within the kept log was taken for a copy of the kept one.

**Fix.** It is copied if the same disk has the kept block intact in that place. It is reported too if its header names another block. Otherwise it may be what an interrupted run tore.

**Test.** `a_damaged_block_is_reported_and_copied_if_the_overflow_areas_is_kept_in_its_place`

**Cost.** None.

**Review.** With a power cut at each write, twice over, the damaged bytes were always in a `recovery-` file. Once the block has been overwritten,
a later run has another token and does not list it again, so the copy is in the earlier run's file.
