# U61: against a replica of level 3, `hold --firm` logged an ordinary hold

**Status:** fixed

**Found by** a model that reran the older reproductions against 0.6.0.

**How it showed.** The command exited with 0, and the payer could then post part of the hold. `holds --incoming` listed the outgoing holds.

**Cause.** Releases before 0.5.0 ignore fields that they do not know. The changelog says to upgrade the replicas first, but nothing enforced that.

**Fix.** Each library reads the release from the status call with which it opens a connection. A request with a newer field of a transfer, or for incoming holds, fails with `Precondition` at such a replica, and is not sent. Refusing such a replica altogether was shorter, but would have stopped the commands with which an operator looks at an old cluster before migrating it.

**Tests.** `a_replica_that_would_ignore_a_field_is_not_sent_it`, and one of the same name in each of the other libraries.

**Cost.** The Rust client sends such a replica unary calls, and no stream. A proxy that passes each call to another replica defeats the check.
