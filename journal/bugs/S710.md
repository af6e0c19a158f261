# S710: `open` succeeded after a load that failed while it checked its files

**Status:** fixed

An independent test of [S650](S650.md)'s fix found it. The history loaded, the last day's file failed on one bad line, and `open` exited with 0. The last day could then never be loaded.

**Cause.** `load` read and checked its files before it logged `BeginLoading`, so the earlier run's mark of success stayed. A missing file, or a kill during the reading, did the same.

**Fix.** Every run but a dry one logs `BeginLoading` first. That includes the first run on a new ledger, where `open` used to say "already open" and exit with 0.

**Cost.** A mistyped command stops a rival run, and undoes the mark. A run of accounts alone cannot tell why the mark is gone, so once there are transfers it does not put it back, and says to repeat the last load of transfers.
A command that never reaches the cluster, such as one with a bad flag, still leaves no trace.

**Test.** `open_refuses_after_a_load_that_failed_before_it_sent_a_line`.
