# B79: one damaged object or one wrong read hides that two stores hold different logs

**Status:** fixed

**How it showed.** Found in review of [B74](B74.md). The real log was the shorter, and its last object was damaged, or a store once said that it had no such object.
The plan kept the copy's log, dropped acknowledged payments that were intact in the other store, and had no warning.

**Cause.** The stores were compared by the intact blocks of one part, which was read once. The search never read the shorter log, so nothing reported the damage.

**Fix.** Each store is asked up to three times for the block where the shorter log ends. If that log has no intact copy of it, the hash in its key or its epoch marker is compared.
A damaged copy in the longer log is spliced. If it cannot be, that is a hole or lost history, of which a plan already warns.

**Test.** `damage_at_the_end_of_the_shorter_log_does_not_hide_that_two_stores_differ`, `one_wrong_read_does_not_hide_that_two_stores_differ`,
`an_epoch_marker_shows_that_two_stores_differ_if_the_shorter_log_is_lost`, `a_damaged_header_in_the_longer_log_does_not_hide_that_two_stores_differ`

**Cost.** A stray key at the very end of a lagging store's log gives a warning of two logs.

**Review.** Its planted bug is caught. A copy that later reached the real store was still seen. The plans that were refused for want of an identity are [B83](B83.md).
