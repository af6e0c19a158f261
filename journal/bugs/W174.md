# W174: a restarted replica opens the ledger without a silent member's store

**Status:** fixed

**Found by** an independent test of recent fixes, by a model.

**How it showed.** Only member 5 of a restored cluster named a store that had 20 further payments. It went down, and `mendlog open` asked for a token, as in [K59](K59.md). After a restart of the replica that `open` asks, the ledger opened with no token, and without those payments.

**Cause.** The check went only by the gossip that its own process had heard.

**Fix.** While the ledger is closed, a replica keeps the members that have a store which it lacks in the `peer_stores` note, and sends that list just before its gossip. The note outlasts a restart of every replica. The message reaches one that started late, or lost its disk. An item goes when its member is back and gives the IDs of all its stores, or when the ledger opens.

Asking for a token whenever a member has not been heard was rejected, since opening with a replica down is plain use. Having `mendlog open` ask every replica would cover neither other clients nor a restart of them all.

**Test.** `no_restart_forgets_the_store_of_a_member_that_has_gone` (deleted in 6a218109). `a_member_that_returns_with_the_same_stores_as_the_others_needs_no_token` checks that an item goes.

**Cost.** A new note, and a new message in wire version 13. Neither is used while all members have the same stores.
