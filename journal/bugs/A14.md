# A14: one staging disk keeps five healthy replicas from forming a view

**Status:** fixed, except for a copy that extends the log in a later view, where the start must wait

**It came back,** as an independent test on real processes found, by a model. The copy's replica exited, and the five real ones still waited, in 17 of 28 parallel runs. If two candidates met the doubt before
that replica stopped, its report was kept as a departed witness's. A departed report is now dropped on the very evidence that makes its replica stop: four replicas have a later view without what it calls committed, and no better log has that.
Both use `Quorums::have_passed_over`. If that disk were right, at least three of the five witnesses would be wrong. Having the replica announce its exit was rejected, since that message can be lost.
The case then passed 42 of 42 parallel runs, against 10 of 14 for 0.4.0. A slow build without the fix had passed 14 of 14, so the proof is `rule_17_a_copy_that_stops_by_itself_ends_the_wait_that_it_has_caused`, which fixes the order.

**Since [one rule chooses the log](../log-choice.md).** The wait is now what the contract asks for: a start may wait while the disks show that one is a copy's. The status names the replica.
The expected failure became `rule_17_five_replicas_start_once_a_copy_that_extends_their_log_has_been_moved_aside`.
The rest of this page is from before that.

**How it showed.** In a cold start with one disk from a copy, no view formed. Either the copy had a later view and a shorter log,
or the real cluster had the later view and the copy one more payment. In the second case `recover` kept that payment.

**Cause.** One log was a prefix of the other, so no hash differed. The best report was shorter than a voter's commit point, and
the candidate waited for ever.

**Fix.** A report that outranks three others, and is shorter than their commit points, does not compete. Its disk has committed
nothing of its own, and rejoins as an old one would. A replica stops if four peers have installed a later view without what its
disk has committed, and no peer has a later log with it. `recover` refuses such a disk.

A copy that had pruned still held up a cold start while the archive was down, since nobody could compare hashes. Every replica now notes the first
block of each view, and one that has pruned a peer's commit point sends the last such block before it. A copy begins with a view of its own, so the real
replicas see the fork and go on without it, whatever its addresses.

What remains is a copy whose log extends all that the real replicas know to be committed, pruned or not. It no longer wins ([A30](A30.md)), but no view
forms until it is stopped. No fix is possible. Move four replicas to other addresses, commit a payment, move them back, and roll three disks back. The
bytes and settings are those of a copy's disk beside five real ones, and going on without the sixth would lose an acknowledged payment to three old disks.

**Test.** `a_recovery_does_not_keep_a_copys_payment_that_a_later_view_lacks`,
`rule_17_a_copys_later_view_with_a_shorter_log_does_not_hold_up_a_cold_start`,
`rule_17_a_copys_payment_in_an_earlier_view_does_not_hold_up_a_cold_start`,
`rule_17_five_replicas_start_beside_a_pruned_copy_while_the_archive_is_down`,
`rule_17_a_pruned_copy_is_found_out_by_the_first_block_of_its_view`,
`rule_17_a_last_holder_from_addresses_that_no_other_disk_knows_is_waited_for`,
`known_bug_a14_five_replicas_start_beside_a_copy_that_extends_their_log` (deleted in 82006f45)

**Cost.** With an archive, two small writes after each view change, and one kind of message.

**Review.** Both scripts pass, and the proof holds. A copy's log that is just as long as the others' commit points still won: [A53](A53.md).
