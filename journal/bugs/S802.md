# S802: eight refusals of a line switched off the check for copies

**Status:** fixed

**Found by** [an independent test of level 7's fixes](../results/2027-01-10-second-tests-of-level-7.md), by a model, on the real programs.

**How it showed.** A one-line file with no name was refused for want of funds, and tried again under a new ID each time. The ninth attempt was paid, and so was a tenth.

**Cause.** The records of one line's contents had eight slots. A run that found them all taken logged no record, and went on.

**Fix.** There is no last slot. A search reads up to 64 at a time, and ends only at a group that is wholly free. It cannot end at the first free slot, since the oldest records leave the ID window first.
Refusing the ninth attempt was rejected, because a program that retries until it has funds follows the manual.

**Test.** `a_line_that_was_refused_many_times_is_still_paid_once`, which crosses the end of the first group.

**Cost.** A short file looks up 64 slots for each line, where it looked up 8.

**What stays.** Once every record in a line's first group has left the ID window, the later ones are not found. So after 64 refusals, the check lasts for one window from the 64th, and not from the payment.
A file of over 64 lines has smaller groups, down to one slot beyond 2,048 lines.
