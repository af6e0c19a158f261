# K59: `open` is refused until a restart if a peer with other stores has gone

**Status:** fixed

**Found by** a review of the planner, by a model.

**How it showed.** One replica of a restored cluster had a further store, and then went down for good. The others refused `mendlog open`, with no token, until they were restarted.

**Cause.** The check goes by each peer's last gossip, however old.

**Fix.** The store of a peer that is silent becomes an item of the list that `open` shows, and its token gives that up. Forgetting the peer after a time was rejected: it would end the wait by guessing.

**Test.** `the_store_of_a_member_that_has_gone_can_be_given_up_without_a_restart`

**Cost.** None.
