# N16: a large request is unknown for ever

**Status:** fixed

**Found by** an independent test of the clients, by a model.

**How it showed.** Python's `submit` of over 4 MiB waited for its deadline, and so did each `resolve`.

**Cause.** The replica answered `RESOURCE_EXHAUSTED`, which clients retry.

**Fix.** It answers `INVALID_ARGUMENT`, and Python checks the size first, as the other clients do.

**Test.** The conformance case "a request that is too large for one message is invalid".

**Cost, and what is left.** None.
