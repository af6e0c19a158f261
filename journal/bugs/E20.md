# E20: with a low limit on open files, all six replicas hang

**Status:** fixed

**How it showed.** With a limit of 256, the cache of files took every descriptor at about 170 files.

**Cause.** The cache held 256 files whatever the limit, and closed one only after it had opened another.

**Fix.** The cache holds a sixteenth of the limit, and shrinks back after a burst. If an open fails for lack of descriptors, the
idle files are closed and it is tried again. A replica does not start with a limit under 256.

**Test.** `a_replica_serves_with_more_files_than_it_may_have_open`

**Cost.** With a limit under 4,096, files are opened more often.

**Review.** The script passes. Nothing else was tried.
