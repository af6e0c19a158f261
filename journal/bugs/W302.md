# W302: an outdated note of a member's stores hides a later one

**Status:** fixed

**Found by** an independent test of the fixes, by a model.

**How it showed.** A replica was down while a member of a closed ledger named another store. When it came back, `open` there needed no token, and left out that store's 20 payments. [W280](W280.md)'s fix caused this.

**Cause.** A replica took its peers' word only for a member that its note lacked. Since that fix, an item stays even when the replica has all its stores.

**Fix.** A peer's word also replaces an item that raises no doubt, if that word does. Comparing IDs alone failed three runs in 26: until a replica that has just started knows its own stores' IDs, the old item seems to raise a doubt. So URLs are compared too. A member's store that is known only by its ID can still be missed for one round of gossip after such a start.

**Test.** `what_a_member_had_earlier_does_not_hide_a_store_that_it_named_later` (deleted in 6a218109). An independent test then found [W310](W310.md), and did not hit that gap in 1,570 calls.

**Cost.** None.
