# E14: `status --wait` said that a replica could be spared when two could not acknowledge

**Status:** fixed

**How it showed.** Two backups had dead disks, full disks or no way to be heard. They were ready, `--wait` succeeded, and the restart that it allowed
stopped payments.

**Cause.** Readiness and `--wait` looked at applied positions, and a backup applies from memory.

**Fix.** Both now ask whether the primary gets the replica's durable acks. A replica reports trouble when its disk is below the reserve, or for 2 s
has finished no write or has not been heard by the primary. `--wait` also requires that each replica has flushed what was committed, and is heard by
the primary.

**Test.** `a_backup_whose_disk_finishes_no_write_reports_trouble`, `a_backup_that_is_just_below_its_reserve_reports_trouble`,
`a_backup_that_the_primary_does_not_hear_reports_trouble`, `no_replica_can_be_spared_unless_the_primary_gets_every_durable_ack`

**Cost.** Such replicas are no longer ready, although they can answer reads. Under load `--wait` takes 200 ms longer.

**Review.** Slow disks, a rebuild, a lost site and a primary that hears nobody gave no false trouble. One cut link gave the wrong
advice ([D15](D15.md), fixed).
The unit test of `--wait` fails without the checks of the flushed position and of the primary's hearing.
