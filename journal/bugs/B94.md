# B94: one damaged object makes `archive verify` pass a store whose newest incarnation was abandoned

**Status:** fixed

**How it showed.** Found in review of [B76](B76.md). The real incarnation had later entries than an abandoned recovery. With its last object damaged, the check passed. A restore did warn.

**Cause.** Which log is later was judged by the time in its last block, and a log without one was left out.

**Fix.** The last intact block of that part, or of the one before, is used.

**Test.** `damage_at_the_end_of_another_incarnations_log_does_not_make_a_check_pass`

**Cost.** None.

**Review.** Read, and its test run. Nothing was found.
