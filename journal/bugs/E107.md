# E107: an overflow area that could not be read was taken for an empty one

**Status:** fixed

**How it showed.** Real replicas had 10,000 acknowledged payments in overflow areas, and the logs that had them were wiped. With those files unopenable, `restore --salvage` left the payments out, and did not
mention the files. `recover` reads the area in the same way. So does a replica of three that has lost its superblock, which beside an old disk lost the payments with no error.

**Cause.** A failed read of the area gave the same result as its end. The simulator never failed one.

**Fix.** A survey and an empty replica read the area once, and keep its errors. Both stop if it cannot be opened. For a bad sector, the replica waits as it does for its log, and
a survey fails if the replica may have vouched. A block that the file's end cuts short is padded, and no longer ignored.

**Test.** `an_empty_replica_waits_for_an_overflow_area_that_it_cannot_read`, `the_offline_tools_do_not_take_an_unreadable_overflow_area_for_an_empty_one`,
`a_failed_read_of_the_overflow_area_is_not_taken_for_its_end`

**Cost.** Up to 32 MiB of memory during a survey. If a sector there stays bad, the operator must replace the file with a copy before a recovery, as the error says.

**Review.** Read only. Nothing was found.
