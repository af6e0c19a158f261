# Z5: the limit of undated IDs strikes late

**Status:** fixed

**Found by** a review of the commands, by a model.

**How it showed.** An import went far past the limit, while the status said that such IDs "are refused". Once an epoch was archived, even a file with no IDs was refused.

**Cause.** The limit applied only from the first `Archived` entry, and only to a request that began at it.

**Fix.** From level 6 [it applies from the start, and no request passes it](../id-budget.md). At level 5 the status says that the refusals are still to come.

**Test.** `no_request_passes_a_limit_even_before_anything_is_archived`.
