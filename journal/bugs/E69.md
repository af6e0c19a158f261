# E69: a store's credentials file whose read hangs stops its archiving until a restart

**Status:** fixed

**How it showed.** With a named pipe in place of the `credentials=` file, the status said only that the store does not answer.

**Cause.** Each call read the file on its own thread, where the call's timeout could not end the read. Replacing the file would not free those threads.

**Fix.** It is read as the `ca=` file is since [E66](E66.md). A call that overlaps another's read uses the last credentials, so that calls do not queue.

**Test.** `a_store_is_used_once_a_credentials_file_whose_read_hangs_is_replaced`

**Cost.** One more thread for each such store.

**Review.** Three real replicas under load had the file hang twice, vanish and be emptied. No payment took over 0.2 s, and the store was in use within 6 s of each repair. `SIGTERM` worked during a hang.
