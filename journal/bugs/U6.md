# U6: Python's feed swallows a callback's gRPC error

**Status:** fixed

**Found by** an independent test of the clients, by a model.

**How it showed.** A bank's commit failed in `on_progress`, and the feed went on past that page.

**Cause.** The callbacks ran inside the `try` that catches a replica's failures.

**Fix.** Fetching pages is a generator of its own.

**Test.** `test_a_grpc_error_from_a_feeds_callback_reaches_the_caller`.

**Cost, and what is left.** None.

# U6 (0.6.0): a retry gets other repeats than its first answer

**Status:** fixed

**Found by** an independent test on real processes, by a model.

**How it showed.** The operator sent one bank's leg after the window, and was told `NEVER_RAN`. It then repeated another bank's leg. A retry of the first request was told of a conflict.

**Cause.** A retry's repeats are worked out again, and the search followed repeat keys that were logged later.

**Fix.** The search follows no repeat key. It searches the owner that the ID had when the transfer was logged, and drops uses that a later one had superseded.

**Test.** `a_retry_is_told_nothing_of_a_leg_that_the_operator_repeated_later`. `no_answer_can_be_disproved` retries every write.

**Cost, and what is left.** Two cases can still differ, and the test allows just those. A retry can name another refusal, if the ID was used on an account before that was open. And if the ID's holder was itself never judged, a later search can meet an earlier use under another date. Neither withdraws a payment. See [one verdict](../one-verdict.md#retries).
