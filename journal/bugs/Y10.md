# Y10: a file system that reports no size is called full

**Status:** fixed

**Found by** an independent test, by a model.

**How it showed.** On ramfs, `format` succeeded and every write was refused.

**Cause.** Zero blocks in all were read as zero blocks free, in two places.

**Fix.** One function reads the free space. It gives a pebibyte for a file system with no size, which is then full only once it refuses a write, as with a quota. Such a replica gets no warning before its disk fills.

**Test.** `a_file_system_that_reports_no_size_is_full_only_once_it_refuses_a_write`
