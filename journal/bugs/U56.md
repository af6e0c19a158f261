# U56: one bank's followers slow another bank's feed tenfold

**Status:** fixed

**How it showed.** An independent test kept 30 followers of one bank open at random places in its own old feed. Another bank's follower, 600,000 entries behind, then caught up in 5.9 s instead of 0.5.

**Cause.** The backlog's loader served followers in the order in which they asked, so a bank got a turn for each follower.

**Fix.** Feeds take turns, however many followers each has (`crates/state/src/feed/load_queue.rs`). The same test now takes 0.67 s against 0.29. The link's pacer shares its rate by feed too.

**Test.** `a_bank_with_many_followers_gets_no_more_loads_than_a_bank_with_one`.

**Cost.** A bank's own followers share its one turn.
