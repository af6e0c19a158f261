# S400: the simulated operator leaves down the only store that the log records

**Status:** fixed

**Found by** seed 5200000000300227 of three replicas, just after 6f4e40a9.

**How it showed.** There were three anchors. The first store was down from the third second, so the log never recorded it. It came back, the second store hung, and a cold start waited for good.

**Cause.** The simulator. A start needs a store that the log records, so the wait and its status were right. The operator does nothing for one fault among three anchors, and did not ask which stores were recorded.

**Fix.** It also mends the fault if every recorded store is faulty. The seed has the same history up to that wait, and then passes.
