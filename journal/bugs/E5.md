# E5: reads stop with two full disks and a dead primary, or when three restart on full disks

**Status:** open, untouched

**How it showed.** Two disks were just under the reserve and fell behind. When the primary died, five replicas were up and no read was answered. The
same followed when three replicas restarted with no room at all.

**Cause.** A new view grants no read until four replicas have flushed its starting log. A full replica that is far behind has no room to catch up. The
ballast is an unlinked file, so a restart loses it.

**Fix.** None yet. For the second case, keep the ballast in a named file. For the first, a full replica must be able to skip to the commit point
without the blocks before it. Granting reads on three acks would show entries that one old disk could then undo.

**Test.** `known_bug_e5_reads_go_on_when_two_full_disks_have_fallen_behind_and_the_primary_dies`,
`known_bug_e5_reads_go_on_when_three_disks_fill_completely_and_the_primary_restarts`

**Cost.** None yet.
