# A166: a superblock can have no room for the commit point that it vouches for

**Status:** open, untouched

**How it showed.** It is what [A162](A162.md)'s fix leaves. The test shows the field being left out. The loss that A162 describes would follow, but has not been run for this case.

**Cause.** With a cluster's name of over 44 bytes and a record of a lost entry, the superblock has no room for 40 more bytes.

**Fix.** None was tried. The commit point's hash could be cut short, or such a replica could refuse to count as a record.

**Test.** `known_bug_a166_a_vouched_commit_point_is_kept_beside_the_longest_name_and_a_lost_entry`

**Cost.** None.
