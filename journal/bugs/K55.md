# K55: a member that missed replacements cannot find the successors

**Status:** open

**Found by** a review of the known limits, by a model.

**How it shows.** Member 5 is down while 6, 7 and 8 take three seats. The other founders then fail, and member 5 returns. Four voters with right disks serve nothing.

**Cause.** A member learns addresses only from peers that it can already reach, and links are one-way.

**A fix, not yet tried.** Have the successors give their addresses, and prove the roster by the log.

**Test.** `known_bug_k55_a_member_that_missed_three_replacements_finds_the_successors`
