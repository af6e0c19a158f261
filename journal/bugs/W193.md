# W193: `open` misses a silent member's unidentified store

**Status:** fixed

**Found by** an independent test of the fixes, by a model.

**How it showed.** [W174](W174.md) remained if the member's store was never identified, and it had no more stores than the others. Plain `open` needed no token, and the ledger opened without that store's 20 payments. The member did not even have to be down.

**Cause.** Gossip gives only the number of stores and the IDs of those in reach. A store with no ID was taken for one of the receiver's own.

**Fix.** While a restored ledger is closed, a member whose gossip lacks a store's ID adds itself to its `PeerStores` message, with a hash of each URL. A peer that lacks one of those URLs notes the member as in W174, and `open` needs a token until the member gives all its IDs, or the peer is given those URLs. For the first two seconds `open` is only told to try again, since a member with another URL for the same store may just have started.

Doubting every store without an ID needs no new field, but was rejected by reading. Every replica's first gossip lacks the IDs, so a member that went down just after its start would cost a token, and a store that is down for everybody would add an item for each member.

**What it does not cover.** One URL is taken for one store. A member that runs 0.4.0 gives no URLs.

**Test.** `a_store_that_only_one_member_names_and_has_never_reached_needs_a_token` (deleted in 6a218109) and `a_new_store_does_not_stand_in_for_one_that_a_silent_member_never_reached` (deleted in 6a218109). `a_member_that_has_another_url_for_the_same_store_needs_no_token` checks plain use.

**Cost.** A new field in the `peer_stores` note and in its message of wire version 13. If members have different URLs for one store, one that goes down before it has reached that store costs a token.
