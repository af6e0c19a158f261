# F5: a burst of old reads is told that the archive is out of reach

**Status:** fixed

**How it showed.** With two healthy stores 20 ms away, the check of the promises saw 1,125 late retries of one burst, and about 110 reads of old
history, get `UNAVAILABLE` after 750 ms. Some were reads of five entries, behind their own caller's statements.

**Cause.** The queues for the archive gave the refusal of an outage for overload. And a caller's reads waited in one line for its share of the jobs.

**Fix.** A read that finds no job gets `RESOURCE_EXHAUSTED`, as in every other queue, so clients slow down. A read of up to 32 items goes ahead of its
caller's longer ones, and has a share of the jobs that they do not count against. The wait is still 750 ms: a longer one would leave reads too
little of their calls, and the frontends would send the waiting retries again.

**Test.** `reads_and_late_retries_that_find_no_job_are_told_of_overload_and_not_of_an_outage`,
`a_small_read_of_the_archive_does_not_wait_for_its_callers_long_ones`

**Cost.** One caller can have three quarters of the jobs, and not half. The refusals count as `overloaded_point_reads` and `overloaded_scans`, since
earlier releases could not decode a new reason. The capacity is no greater.

**Review.** The contract allows the code, and all three clients retry it, by reading. With a store that hangs, a retry that found no job was told of overload in the first
seconds, until a probe had hung for 3 s. From then on all got `UNAVAILABLE`. docs/security.md still had the old code and limit.
