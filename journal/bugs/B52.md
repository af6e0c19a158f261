# B52: two tests of the archive fail on an overloaded machine

**Status:** fixed

**How it showed.** At five times as many busy threads as cores, uploads to the tests' S3 server fell 40 s behind, and a restore took 70 s. A
replica also reported that the healthy store had been "emptied, unmounted or replaced".

**Cause.** The server, `s3s-fs`, switched threads for every 4 KiB that it sent, and one test reads about 500 MB. It could also accept two
create-only puts of the identity, so the store's ID really had changed. This round's fixes made the margin smaller: with that server, the longer test
took 37 to 58 s of user time and 1,900 to 3,100 gets, against 28 to 32 s and about 1,650 before. Each replica now reads an epoch back before it prunes it.

**Fix.** The server keeps its objects in memory, and its create-only put is atomic. The tests are unchanged. On four cores shared with 24 busy loops,
the longer test failed with the old server and passed with the new one.

**Test.** `six_disks_wiped_under_load_are_restored_from_s3`, `with_three_sound_disks_as_well_as_s3_nothing_is_lost`

**Cost.** None.
