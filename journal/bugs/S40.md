# S40: a second recovery forgets the doubt of a recovery that was never logged

**Status:** fixed

**Found by** the golden test of migrations, by a model.

**How it showed.** The first builds of level 3 left a recovery's `Restored` entry to the primary. If such a disk was recovered again before it had been started, the new ledger accepted
feed cursors at entries that may never have been committed. That was rare while the disk could simply be started, and is now the only way to open it.

**Cause.** Only the primary read the count of doubted entries in that incarnation's number.

**Fix.** A plan takes the doubt over (`before_unlogged_doubt`).

**Test.** `a_disk_that_was_recovered_without_its_restored_entry_is_migrated_with_its_doubt`
