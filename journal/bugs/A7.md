# A7: `recover` keeps a pruned staging disk's log against five real disks

**Status:** fixed

**How it showed.** One disk was from a copy that had pruned. The plan kept its log, said PROVEN, and lost 90 real payments.

**Cause.** A commit point whose hash could not be looked up was taken to agree.

**Fix.** Every disk's commit point must now be found in the kept log: in the surveys, on a disk that is already placed, or in the
archive. Otherwise the plan is refused. `--unchecked` overrides that for the disks that it names, which are then not witnesses.

`restore --salvage` had the same flaw. It now refuses if most disks cannot be compared, and otherwise takes none of them for a witness.

**Test.** `a_salvage_is_refused_if_the_longest_log_has_pruned_most_of_the_others_commit_points` (deleted in 6033abcc),
`a_recovery_is_refused_if_the_longest_log_has_pruned_the_others_commit_points`,
`a_recovery_finds_a_commit_point_from_pruned_history_in_the_archive`

**Cost.** A recovery with a disk that is far behind may need the archive, or the flag.

**Review.** With a machine for each disk, a second disk of the copy, with the kept log but a lower commit point, took the plan
unchecked. Now any holder must compare: `a_recovery_is_refused_on_the_machine_of_any_holder_that_has_pruned_the_others_commit_points`.
