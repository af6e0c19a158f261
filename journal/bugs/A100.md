# A100: `recover` overwrites an abandoned block with no report and no copy

**Status:** open, untouched

**How it showed.** In the review of [A96](A96.md), on the same disks. The plan listed nothing as dropped, and the abandoned payment was overwritten.
[F4](F4.md) promises that every dropped intact block is reported and copied, since old disks may have made it the only copy of an acknowledged entry.

**Cause.** A survey sees one block in each place, and here that is the overflow area's. The simulator's check looks at the log only after the plan has overwritten it.

**Fix.** None yet. A survey should list the hidden blocks too, and a second run must find them in `recovery-N`, or its plan will differ.
The checker should compare the whole log before and after. A96's fix stays, since without it a committed payment is lost.

**Test.** `known_bug_a100_a_recovery_reports_a_block_that_the_overflow_area_replaces`

**Cost.** None.
