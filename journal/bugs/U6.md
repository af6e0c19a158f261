# U6: Python's feed swallows a callback's gRPC error

**Status:** fixed

**Found by** an independent test of the clients, by a model.

**How it showed.** A bank's commit failed in `on_progress`, and the feed went on past that page.

**Cause.** The callbacks ran inside the `try` that catches a replica's failures.

**Fix.** Fetching pages is a generator of its own.

**Test.** `test_a_grpc_error_from_a_feeds_callback_reaches_the_caller`.

**Cost, and what is left.** None.
