# E26: two ordinary Python programs hang

**Status:** fixed

**How it showed.** A `Refused` in a `multiprocessing.Pool` hung the parent. A daemon thread that followed an idle log kept the
process from exiting.

**Cause.** The exceptions could not be unpickled, and the feed waited on a `ThreadPoolExecutor`, whose thread is joined at exit.

**Fix.** Every error can be pickled, and the feed waits on a daemon thread.

**Test.** `test_every_error_can_be_passed_from_a_worker_process_to_its_parent`,
`test_a_follower_in_a_daemon_thread_does_not_keep_the_process_alive`

The fault is within the client. No replica is in trouble, so there is no status whose advice could be checked.

**Cost.** A feed starts a thread for each message.

**Review.** The change and its test were read for siblings and races, and the client's tests were run. Nothing was found.
