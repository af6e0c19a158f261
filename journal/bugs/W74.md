# W74: fast clocks are believed at a restart before the first time note

**Status:** open

**Found by** an independent test of the fixes, by a model.

**How it showed.** Six replicas restarted 23 hours fast after ten seconds of payments, and the log took that time.

**Cause.** With no open hold, the first note is written after ten minutes.

**Fix.** Writing a note as soon as a process serves makes the test below pass. It is not yet in use, since the new files disturb two other tests. In `a_sample_of_each_random_experiment_recovers`, six of twenty cases then need the operator, where four do now. `a_random_run_tries_again_if_the_disks_fill_only_during_its_write` fails too. Both must be explained first.

**Test.** `known_bug_w74_fast_clocks_are_doubted_before_the_first_time_note`
