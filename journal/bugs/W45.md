# W45: a read-only key directory stalls an upgrade

**Status:** fixed

**Found by** an independent test of upgrades, by a model.

**How it showed.** The previous release was healthy on a read-only key directory. After one replica was upgraded, `status --wait` never succeeded.

**Cause.** Failing to write the new watermark was a warning, and a warning fails that command.

**Fix.** Below level 5 it is a notice, since the replica is no less safe than the release that it replaces. `level raise 5` repeats the notice, and from then on it is a warning.

**Test.** `a_watermark_that_cannot_be_written_does_not_stall_an_upgrade_from_level_4` (deleted in 5f67beb5)

**Cost.** None.
