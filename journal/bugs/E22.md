# E22: at the limit on threads, one request aborts replicas

**Status:** fixed

**How it showed.** A request of 5,000 transfers needed the first thread of a pool, and the failure to start it was an assertion.

**Cause.** Pools started with no thread.

**Fix.** Each pool starts one thread at once and keeps it, so a job that finds no new thread waits. The runtimes that resolve
names or read a `file://` store keep a thread for blocking calls, since Tokio panics in the same case. If io_uring cannot start a
worker, the replica writes on its own thread from then on.

**Test.** `every_kind_of_job_has_a_thread_from_the_start`. It does not set the limit, which does not bind root.

**Cost.** About ten more idle threads.

**Review.** The script, which sets a real limit, passes. Nothing else was tried.
