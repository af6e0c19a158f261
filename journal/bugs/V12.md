# V12: `scrub` passes disks that are known to lack committed entries

**Status:** fixed

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** With every data volume rolled back, each replica said that it lacked committed entries, and `scrub` exited with 0.

**Cause.** It took the end of the log from the disks, which all agreed.

**Fix.** It succeeds only if it has seen a replica serve in a view, since only a view shows where the log ends. Matching the text of the trouble was rejected, as the next reason for waiting would have been missed.

**Test.** `a_scrub_fails_on_a_disk_that_is_known_to_be_old`.

**Cost.** A scrub of replicas that have no view waits five seconds and exits with 1. It still checks and repairs.
