# S761: followers at several places in the log never catch up

**Status:** fixed

**How it showed.** Five groups of followers began 10 to 14 s late, at a million entries a second. Together they then advanced at a sixth of the log's speed, for as long as the load lasted.

**Cause.** One job loaded the backlog for all groups, and each group needs the whole log decoded. The recipients of only two segments were cached, so with more groups each chunk could also cost a whole segment's bank index.

**Fix.** Up to four chunks are loaded at once, eight segments' recipients are cached, and followers yield to a group that is behind them, so that the groups join. All were level 5 s after the last began.
[The journal](../commits-first-on-the-link.md#feeds-that-stay-behind) has the figures.

**Test.** `five_groups_join_and_catch_up_with_one_core_that_could_not_keep_two_level`, and `benchmarks/feeds.py groups`.

**Cost.** Up to 24 MB more for the cache, and up to four cores while commits allow it. A follower that yields falls further behind for some seconds first.
