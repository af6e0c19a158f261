# E60: an unusable `ca=` file of a store keeps a replica down

**Status:** fixed

**How it showed.** The replica exited with code 2, after which systemd does not start it again. So did a failure to start the store's thread. And
`docs/archive.md` said to add a shared directory to `RequiresMountsFor`, with which no replica starts while the share is down.

**Cause.** The start was stricter than the running replica, as in [E16](E16.md).

**Fix.** The file is read at each call until it is usable, and until then the store fails with that reason. A failure to start the thread exits
with 1. The page says to use `Wants` and `After`.

**Test.** `a_replica_starts_without_a_stores_ca_file_and_uses_the_store_once_that_arrives`. The exit code has no test, and systemd was not run.

**Cost.** A mistyped `ca=` now shows in the status, and no longer as an error at the start.

**Review.** A real replica started and paid with a `ca=` file that was garbage, or a directory. One whose read hung kept it down: [E66](E66.md).
