# A13: replicas with every entry intact become unsure, and no view forms

**Status:** fixed

**How it showed.** A power cut destroyed the next pair of slots on three replicas, each of which also had a flipped bit or a stray
superblock in the zeros ahead of its log. Or the last block had a flipped bit in its padding. No view formed.

**Cause.** Every bad block beyond the head set a ceiling, and a newer superblock in the wrong slot was ignored.

**Fix.** What lies beyond an intact end mark (A2) is ignored. A block that can be rebuilt from its own bytes counts as that block.
Misplaced copies count (A1).

**Test.** `bit_in_zeros_stops_nothing`, `stray_superblock_beyond_head_stops_nothing`, `mendable_block_stops_nothing`,
`newer_copies_in_the_spare_slots_stop_nothing`

**Cost.** None.

**Review.** Each of the four tests fails when its part of the fix is taken out.
