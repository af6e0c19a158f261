# Y9: a store with no hard links blames permissions

**Status:** fixed

**Found by** an independent test, by a model.

**How it showed.** On an rclone mount nothing was archived, and the status said `refused: Operation not permitted`.

**Cause.** A create falls back from an exclusive rename to a hard link, and that error was passed on as it was.

**Fix.** The refusal stays, since a create must be exclusive. The errors by which a file system says that it has no links now give that cause and the remedy. The first fix missed `EIO`, which is what rclone 1.60 answers. A rename that fails with `EOPNOTSUPP` also falls back to a link.

**Test.** `a_file_system_without_hard_links_is_not_blamed_on_permissions`
