# F8: returning memory to the system silences the primary for as long as its backups wait

**Status:** fixed

**How it showed.** In seven runs of the benchmark on a busy machine, the backups replaced a healthy primary just after the load ended. Timing each `madvise` then showed the thread
that runs the protocol giving back up to 250 MiB at once, which took 38 to 61 ms. The backups wait 50. The two were never seen in the same run, so this is the likely cause and not a proved one.

**Cause.** Each thread tidies its own pages once a second. mimalloc has the first thread to do that after its delay return the free memory of the whole process.

**Fix.** That delay is now endless, and a thread of its own returns the memory, as often as before. A single block of 32 MiB or more is still returned by the thread that frees it.

**Test.** `a_thread_that_payments_wait_for_leaves_returning_memory_to_the_purger`

**Cost.** One thread.

**Review.** Every `madvise` was timed again, in eight bursts of full batches on six replicas. No thread but the new one spent over 15 ms returning memory, where the protocol's thread had done so 18 times in five bursts.
The new thread still returned up to 339 MiB at once, and the primary never changed. The highest use of memory has not been measured since.
With every `madvise` timed on six replicas under full batches, the purge thread returned all 2.5 GiB, and resident memory fell as far as before. Commands other than `start` keep
mimalloc's own delay. The test fails with that delay.
