# B9: a restore runs out of descriptors, and takes files that it cannot open for lost data

**Status:** fixed

**How it showed.** With a limit of 1,024 open files a restore to six directories failed. With 256 it offered to keep none of
the entries.

**Cause.** Each directory kept 256 files open, only `start` raised the limit, and any failed read counted as a missing block.

**Fix.** Every command raises the soft limit, and a restore keeps 24 files open in each directory. A failure to open a file
is remembered, and turns any conclusion that a block is missing into an error.

**Test.** `a_file_that_cannot_be_opened_is_not_taken_for_lost_entries`,
`a_restore_of_many_files_to_six_directories_needs_few_descriptors`

**Cost.** None.

**Review.** The code was read, and the scripts were run again. Nothing was found.
