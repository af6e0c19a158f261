# M17: `lost+found` in a new store stops the cluster

**Status:** fixed

**Found by** an independent test of stores' behaviour, by a model.

**How it showed.** A new store had a directory that the replicas could not read, or a key with `//`. The first start waited for ever, and nothing named the entry.

**Cause.** One foreign entry failed the listing of the whole store.

**Fix.** An unreadable entry at the top of a directory store is passed over if its name cannot be the archive's. Other errors name the path. For S3, see [M14](M14.md).

**Test.** `only_the_archives_own_directories_must_be_readable`.

**Cost.** None.
