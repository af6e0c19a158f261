# A132: an abandoned block in the log hid a damaged one of the overflow area

**Status:** fixed

**How it showed.** In the review of [A130](A130.md). Each payment of a block was intact in one replica's log or in another's overflow area, whose own log had an abandoned
block in that place. No view formed, and `recover` and `restore --salvage` left the payments out.

**Cause.** The area's damaged copy was used only where the log was blank.

**Fix.** Both copies are offered for splicing, and a survey lists both.

**Test.** `an_abandoned_block_does_not_hide_a_damaged_one_of_the_overflow_area_from_a_view_change`, and the same `_from_a_recovery` and `_from_a_salvage`

**Cost.** A response with damaged copies can reach 4 MiB instead of 2. A survey of a disk that is no witness reads the area once more.

**Review.** The fix held. Its tests had ceased to need it, since a power cut could replace the abandoned block. They now put that block back.
