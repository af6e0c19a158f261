# W280: naming a silent member's store for a while makes `open` forget it

**Status:** fixed

**Found by** an independent test of the fixes, by a model.

**How it showed.** `open` asked for a token, as in [W193](W193.md) or [W174](W174.md). The operator gave the other replicas the silent member's store, found it down, and took it out again. Plain `open` then opened the ledger without that store's 20 payments.

**Cause.** A replica deleted a member from its `peer_stores` note as soon as its own settings had that member's stores, although they had never answered.

**Fix.** An item stays until its member gives the IDs of all its stores, or the ledger opens. It still needs no token while the replica has those stores, since `open` then reads them.

**Test.** `naming_a_silent_members_store_for_a_while_does_not_forget_it` (deleted in 6a218109)

**Cost.** None.
