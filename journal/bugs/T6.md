# T6: one failed listing ends a starting replica

**Status:** fixed

**Found by** an independent test of disk faults, by a model.

**How it showed.** One `EIO` from listing the data directory made the replica exit with 1.

**Cause.** The directory is listed as it is opened, before the stage that waits for an unreadable disk exists.

**Fix.** A start opens it again until it can be listed, and can be stopped meanwhile. A wrong path or permission, and any offline command, still fails at once.

**Test.** `a_start_waits_until_its_directory_can_be_listed`

**Cost.** None.
