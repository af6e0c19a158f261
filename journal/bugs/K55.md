# K55: a member that missed replacements cannot find the successors

**Status:** fixed

**Closed by [one machine for each member](../one-machine.md).** A successor whose table lists both machines is no copy, so its addresses are taken: `a_member_that_missed_a_cold_start_too_is_the_fourth`.
A member with an empty disk, which could not be the fourth anyway, or with no founding file, still needs them in `--peers`. The rest of this page is from before that.

**Found by** a review of the known limits, by a model.

**How it showed.** Member 5 is down while 6, 7 and 8 take three seats. The other founders then fail, and member 5 returns. Four voters with right disks served nothing.

**Cause.** The successors sent it the log's addresses ten times a second. But it believed only a process that had echoed its boot ID, and it had no address to send that to.

**Fix.** A member that is not serving takes addresses from a member that is too new for its roster, with no echo, if its own disk has that member's last cold start.
A copy of the cluster has to start cold, so it never qualifies. The roster itself is still believed only after the echo.

Calling back every stranger was rejected. A staging copy has the real addresses in its log, and three of its successors and one real member would be a majority.
So a member that missed a cold start too, or has an empty disk, still waits: it sees the same messages from real successors as from a copy's. Its status now names the caller, and says to give `--peers` the present members.

**Test.** `a_member_that_missed_three_replacements_finds_the_successors`, `a_member_that_missed_a_cold_start_too_calls_no_stranger_back_and_says_what_to_do` (deleted in a11c021d). What remains: `known_bug_k55_a_member_that_missed_a_cold_start_too_is_the_fourth` (deleted in a11c021d)

**Cost.** None. No message changed.
