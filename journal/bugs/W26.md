# W26: a chain whose root CA has expired is let in

**Status:** fixed

**Found by** an independent test of the fixes, by a model.

**How it showed.** One CA of the bundle expired. Its bank stayed connected, and paid on new connections too.

**Cause.** By reading, `Keys::verify` does not look at a trust anchor's dates, and the fix of [K52](K52.md) watches only the presented chain.

**Fix.** A chain must lead to a root that has not expired, and open connections are verified again when any root expires. The expiry of the only root stops the cluster, as that of the replicas' own certificates does.
The expiry metric already counted the root, and an exception for the last root would have left the usual cluster unprotected.

**Test.** `a_chain_whose_root_has_expired_is_refused` and `a_connection_does_not_outlive_its_root`.

**Cost.** While the file has an expired root, each handshake verifies its chain twice.
