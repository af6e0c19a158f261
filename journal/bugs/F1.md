# F1: ordinary reads of old history overload a replica, although the archive is healthy

**Status:** fixed

**How it showed.** With two healthy stores 20 ms away, the check of the promises saw 72 to 89% of small reads of the log, and up
to 27% of late retries, refused with `UNAVAILABLE`.

**Cause.** Each read waits for many round trips in a row, and there were only eight jobs.

**Fix.** There are 64 jobs for reads, and 64 for late retries. The threads that overlap one large read's round trips are limited
to 512 in all. In the same run, at most 4% of a replica's old reads and no late retries were then refused. The capacity is still
finite, and a read that waits 750 ms for a job is still refused: see [F5](F5.md).

**Test.** `a_burst_of_small_reads_of_a_healthy_archive_is_served`

**Cost.** Up to 200 threads that mostly sleep, and more connections to the stores.

**Review.** Read only. The tests that pin `old_read_jobs = 8` run with the number that they were written for.
