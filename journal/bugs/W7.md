# W7: `lost+found` deep in a store stops a cold start and a restore

**Status:** fixed

**Found by** an independent test of the checks of stores and of plans, by a model.

**How it showed.** A store's `log/` was a volume of its own, with a `lost+found` that only root could read. Every listing failed.

**Cause.** Unreadable strays were passed over only at the top of the store.

**Fix.** A directory of that name is passed over at any depth, since no key contains it.

**Test.** `only_the_archives_own_directories_must_be_readable`

**Cost.** None.
