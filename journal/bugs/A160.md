# A160: a bank's feed never gets past a first page that takes longer than the deadline

**Status:** open, partly fixed

**How it showed.** [A53](A53.md)'s fix changed the timing of a test whose disks take 10 ms a read and whose calls may take 1 s. The subscriber asked for the same 32 entries for half a minute.

**Cause.** Later pages shrink to what the disk can read in time, but a feed that is opened again starts with the full first page, and that one only just fitted.

**Fix.** The first page has 24 entries. A disk so slow that it cannot read 24 in a call's time still starves the feed, with an error each time.
A call with a small `limit` gets through. Next, have the server remember that a bank's first page timed out, and halve it.

**Test.** `a_subscriber_gets_through_history_on_disks_too_slow_for_a_full_page`. What remains: `known_bug_a160_a_subscriber_gets_through_history_on_disks_too_slow_for_a_first_page`

**Cost.** A bank that is far behind may read one more small page.

**Review.** A disk twice as slow starves the feed again, so the bug is open. With a `limit` of 8 the same subscriber catches up.
