# F25: the process tests starve each other when the machine's host is busy

**Status:** fixed

**How it showed.** CI refused a commit that had just passed `make test` on the same machine: 13 process tests failed, most after waiting 60 s. Run again with nothing
else on the machine, 12 failed, and the suite took 225 s. A third of all processor time was in the kernel's `smp_call_function_many_cond`, and 45% was stolen.

**Cause.** The harness used `pre_exec` to tie each command to its test. That makes Rust fork the whole test process, with its 32 running tests, for every command. Each page
that any test then writes to is copied, and every core that runs a test is interrupted for it. In a virtual machine each interrupt waits for the host to run that core.
The tests' own clients and S3 server crawled, and the replicas were not at fault.

**Fix.** `setpriv` and `prlimit` do what `pre_exec` did, so commands start with `posix_spawn`. No test's limit, timing, workload or assertion changed.

**Test.** `commands_start_without_a_fork_of_the_tests_and_end_with_their_thread`

**Cost.** The tests need those two commands, from util-linux. The suite took 54 s beside other work, against 113 s at best before.

**Review.** The signal, the thread that it is tied to, and the soft and hard limits on open files are the same, and the test in a user namespace still runs. The tie is now made just after a command starts, not before.
