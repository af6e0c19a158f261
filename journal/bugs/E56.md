# E56: a limit on the size of files kills a replica

**Status:** fixed

**How it showed.** Under `ulimit -f`, the first write beyond the limit ended the process with `SIGXFSZ`.

**Cause.** The signal had its default action.

**Fix.** It is ignored. The write fails and is retried, and the status says so.

**Test.** `a_limit_on_the_size_of_files_fails_writes_and_does_not_kill_a_replica`

**Cost.** None.

**Review.** Three real replicas were started under limits of 200 KB, 1 MiB and 40 MiB. None died. Under the first two they reported failing writes, and they paid once the limit was lifted.
