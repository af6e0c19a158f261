# A165: on slow disks, one primary after another resigns while its commit is being recorded

**Status:** fixed

**How it showed.** In the review of [A53](A53.md). With every disk 200 times slower than usual, a third of the payments failed and the view changed dozens of times. Without the records, none failed.

**Cause.** A primary resigns after six timeouts with no commit. The acks and the record had to fit in the time that the acks alone used to have.

**Fix.** That time starts again when a batch gets its acks and no earlier one is waiting for its record. This happens at most once between two commits, so more acks cannot hide a record that never comes.

**Test.** `rule_15_a_primary_has_as_long_to_record_a_commit_as_to_gather_its_acks`

**Cost.** A primary whose records fail resigns later, by the time that the acks took.

**Review.** Under steady load, a primary whose records never came resigned after 0.8 s. Disks that were 200 times slower failed no payment.
At 400 times most payments failed, with or without the records.
