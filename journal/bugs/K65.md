# K65: a Rust payment panics its caller if the client's runtime shuts down

**Status:** fixed

**Found by** a review of the known limits, by a model.

**How it showed.** A payment was awaited on one runtime, while the one that made the client shut down. The caller panicked.

**Cause.** `Client::command` expected a reply, and the task that owed it had been dropped.

**Fix.** A request that is dropped tells each of its callers `Unknown`, with what `resolve` needs. So a caller that gets no reply was never in a request, and is told `Unavailable`. Java callbacks that wait still take a thread each, as any blocking code does.

**Test.** `a_payment_is_unknown_if_its_clients_runtime_shuts_down`, which was an expected failure.

**Cost.** None.
