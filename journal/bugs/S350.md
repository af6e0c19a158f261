# S350: a backlog holds the primary to a million transfers a second, or half that

**Status:** fixed

**How it showed.** After a failover at the peak, the largest banks waited for most of a second or longer, while the replication window had room.

**Cause.** For 100 ms after a request had found the window full, no batch counted as full, so each waited for its timer. A batch has at most 4,000 transfers, and between distant sites the timer is 4 to 8 ms.

**Fix.** On a fast path between distant sites, a batch that had to leave out a request only for its own size is followed by the next at once. [The journal](../failing-at-the-peak.md#the-lasting-bad-state-traced) has the figures.

**Test.** `the_backlog_of_a_fail_over_between_distant_sites_is_sealed_as_fast_as_the_window_allows`.
