# E6: running out of inodes stops reads

**Status:** fixed

**How it showed.** With bytes free and no inodes, views changed without end, and the status pointed to `mendlog recover`.

**Cause.** Only free bytes made a disk full, so a batch was sealed that needed a new file, and could never be written.

**Fix.** The last 1,024 inodes (a third, on a very small file system) are reported as the reserve of bytes, so the usual rules for
a full disk apply. After `ENOSPC` or `EDQUOT` with bytes free, the disk reports no room until a test file can be made. The ballast
holds four inodes, for a batch that is under way when another program takes the rest. A real quota was not tried.

**Test.** `a_disk_without_inodes_is_full_and_reads_go_on`, which needs user namespaces; `the_last_inodes_count_as_the_reserve`,
`a_disk_that_is_over_a_quota_is_full_until_a_file_can_be_made`

**Cost.** Four descriptors.

**Review.** The script passes. A file system that reports no inodes, or under three, is never taken to be full. A real quota was not tried.
