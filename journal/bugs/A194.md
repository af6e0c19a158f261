# A194: `recover` keeps a copy's log if it is the longer of two in the real store

**Status:** open, partly fixed

**How it showed.** In the review of [A191](A191.md). A copy of the cluster was started with the real store, and wrote more than the real cluster had.
Its disks were then given to a recovery. The plan passed its check, and gave up a real archived payment with no warning.

**Cause.** Only the last block of each incarnation was compared, and that was the copy's. Nothing read the record that a replica leaves of a fork.

**Fix.** A plan is refused if an incarnation that no restore has replaced has that record, or two logs in its last 16 parts (64 MiB).

**What remains.** The record is missing, as after the previous release, and the copy has written more than those parts. Reading further back only moves the limit, and reading all of the history
takes days ([B70](B70.md)). A restore compares 4 GiB by keys ([B91](B91.md)). Doing the same here was not tried. `mendlog archive verify` compares all of it.

**Test.** `a_recovery_is_refused_if_a_store_has_a_record_of_two_logs`, `a_recovery_is_refused_if_a_store_has_two_logs_near_its_end_and_no_record_of_them`,
`known_bug_a194_a_recovery_is_refused_if_a_store_has_two_logs_far_back_and_no_record_of_them`

**Cost.** The real disks are refused too, until the forked store is left out. A plan reads up to 64 MiB more for each incarnation in each store.
