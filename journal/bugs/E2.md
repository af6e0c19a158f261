# E2: abandoned searches of the archive block all old reads

**Status:** fixed

**How it showed.** Eight look-ups of 250 IDs with `since`, from the operator or from four banks, kept every late retry, old
statement and receipt from a replica, long after their callers had left.

**Cause.** A job on the archive could not be stopped, the operator had no share, and late retries used the same eight jobs.

**Fix.** Jobs can be interrupted: when the caller leaves, at the deadline, and after a turn of 250 ms if a caller with no job
waits. The operator is a tenant. Late retries and searches each have their own queue and jobs. A search runs in steps, and the replica keeps its
progress for ten minutes, so the same query finishes over several calls. A cursor in the API was the other option. It would have
needed every client to change, and an old client would have taken part of an answer for the whole. The part of a search that is
inside the ID window resumes too ([E41](E41.md)).

**Test.** `a_search_of_the_archive_stops_with_its_call_and_goes_on_with_the_next`,
`a_job_reads_nothing_from_the_archive_once_its_caller_has_left_or_timed_out`, `a_late_retry_never_waits_for_reads_of_the_archive`,
`neither_the_operator_nor_several_banks_keep_a_bank_from_old_history`, `one_callers_reads_of_the_archive_leave_jobs_free`, and the
row `abandoned_archive_searches` of `make attacks`.

**Cost.** The operator gets half of the jobs. A search reads the entries that it finds one at a time. Progress is kept
by each replica, so a client that moves between six may need six times as long. Up to 64 MiB of memory. A search that matches over
40,000 entries is refused.

**Review.** The three scripts pass, and both planted bugs are caught. Steps that fail, overlap or are recorded late, while IDs are reused and the window moves, give the
answer of a whole search (`a_resumed_search_gives_the_answer_that_a_whole_one_would_give_now`). The part inside the window could not resume: [E41](E41.md).
One script's set-up needs a million payments in 20 s, which a debug build on a busy machine does not always make.
