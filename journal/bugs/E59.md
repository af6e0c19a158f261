# E59: a file that claims a huge length takes minutes to delete

**Status:** fixed

**How it showed.** A sparse `repair-…` file of 1 TiB held up a start.

**Cause.** A deleted file is truncated a MiB at a time, with a pause after each step.

**Fix.** The number of steps comes from the space that the file takes.

**Test.** `a_file_that_only_claims_to_be_huge_is_freed_in_few_steps`

**Cost.** None.

**Review.** A real replica was started with six sparse files of 1 TiB: two repairs, a log file and three notes. It paid within 2 s.
