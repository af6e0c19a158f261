# U62: Python and Java do not say that a replica's Ed25519 key is why the handshake fails

**Status:** fixed

**Found by** an independent test of 0.6.0.

**Cause.** Neither gRPC supports Ed25519. Both clients refused such a key of their own by name, but reported a replica's only as `SSLV3_ALERT_HANDSHAKE_FAILURE`. Python also went on trying until its deadline.

**Fix.** Python's own check of the handshake reads the replica's key, and fails at once with `Denied`. Java never sees the certificate, so it names that as the likely cause of this alert.

**Tests.** `test_a_replicas_ed25519_key_is_named_as_the_cause` and `aReplicasEd25519KeyIsNamedAsALikelyCause`, each with a real replica. Both failed before.
