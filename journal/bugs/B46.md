# B46: the way out of the halt on old disks does not work for a lone replica

**Status:** fixed

**How it showed.** After a copy had written to the store, the status said to restart the replicas one at a time. A cluster of one halted again
at each restart.

**Cause.** Every start of a lone replica is a cold start.

**Fix.** Its status says to start once without `--archive`, and make a write.

**Test.** `the_way_out_after_a_copys_upload_works_at_every_size`

**Cost.** None.
