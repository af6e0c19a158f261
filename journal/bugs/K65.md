# K65: a Rust payment panics its caller if the client's runtime shuts down

**Status:** open

**Found by** a review of the known limits, by a model.

**How it shows.** A payment is awaited on one runtime, while the one that made the client shuts down. The caller panics.

**Cause.** `Client::command` expects a reply, and the task that owed it has been dropped.

**A fix, not yet tried.** Return `Error::Unknown`, with what `resolve` needs.

**Test.** `known_bug_k65_a_payment_is_unknown_if_its_clients_runtime_shuts_down`. It does not cover Java, where callbacks that wait take a thread each.
