# A15: a replica that joined after a recovery exits when its superblock is damaged

**Status:** fixed

**How it showed.** It said that its disk was of another founding, and needed an operator.

**Cause.** Only a `recovery-N` file or a block of a later view shows that a log belongs to a recovered cluster, and joining wrote no
such file.

**Fix.** A member of a recovered or restored cluster writes that file, if it is missing, before the superblock that records its
joining, and at every start.

**Test.** `a_replica_that_joined_after_a_recovery_survives_the_loss_of_its_superblock`

**Cost.** One file of 4 KiB.

**Review.** Its scripts pass, and the code was read. Nothing was found.
