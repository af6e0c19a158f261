# E118: a slow founding advises `mendlog recover`

**Status:** fixed

**How it showed.** `a_disk_from_a_rehearsal_is_not_blamed_on_the_archive` failed in a run of CI on an overloaded machine. The first replica to found the cluster
logged that its peers needed their own disks back, and named `mendlog recover`. A view formed 70 ms later.

**Cause.** The status took a peer that had agreed to the founding, and had not yet joined it, for one with a blank disk.

**Fix.** If all the replicas in reach have agreed to one founding, the status says that the cluster is being founded. Only that text has changed.

**Test.** `rule_16_a_slow_founding_is_not_taken_for_a_loss`

**Cost.** None.

**Review.** A reviewer who did not write the fix read it and its callers, and found that it changes only the status's advice. `starts` [passed with it](../results/2027-01-03-promises-final-check.md#after-two-later-fixes). The reviewer did not run its test.
