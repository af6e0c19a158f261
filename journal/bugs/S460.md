# S460: the checker asks for a block beyond the end of the kept log

**Status:** fixed

**Found by** the random runs of overlapping sites, in about one seed of six.

**How it showed.** A restore had been cut short before it was published. A later plan that kept a shorter log than that restore's then panicked in a debug build, with "attempt to subtract with overflow".
By reading, a release build wraps around, finds no such block, and goes on rightly.

**Cause.** To see whether the unfinished restore had cut its last block short, the checker read the kept log's block at the same index. The kept log ended before it.

**Fix.** The kept log has no hash beyond its end.

**Test.** `a_plan_may_keep_a_shorter_log_than_a_restore_that_was_never_published`
