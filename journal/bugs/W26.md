# W26: a chain whose root CA has expired is let in

**Status:** open

**Found by** an independent test of the fixes, by a model.

**How it showed.** One CA of the bundle expired. Its bank stayed connected, and paid on new connections too.

**Cause.** By reading, `Keys::verify` does not look at a trust anchor's dates, and the fix of [K52](K52.md) watches only the presented chain.

**Why it is open.** No fix has been tried, for lack of time. One needs care, since the expiry of the only root would then stop the whole cluster.

**Test.** `known_bug_w26_a_chain_whose_root_has_expired_is_refused`
