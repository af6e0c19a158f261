# A123: `recover` gives up archived payments, and says PROVEN, if it cannot read the disks' hash

**Status:** fixed

**How it showed.** In the review of [A121](A121.md). The disks were from a copy, and the store had a real payment in the place of one of theirs. With the disks' manifests lost,
the plan passed its check against the store, and claimed a proof. From surveys alone it passed with no damage at all, and did not say that nothing had been compared.

**Cause.** Only a pruned hash was a refusal. Any other that could not be read counted as agreement, also for another incarnation's last block.

**Fix.** A machine that has the furthest commit point or the kept log refuses the plan, unless a hash or a committed block's header shows the store's last block.
No view can start without such a machine. Any other says `PROVEN, IF THE ARCHIVE AGREES` and `NOT COMPARED YET`.

**Test.** `a_recovery_does_not_take_a_damaged_hash_for_agreement_with_the_archive`, `surveys_alone_leave_the_comparison_with_the_archive_to_a_holders_machine` (deleted in 6033abcc),
`a_recovery_is_not_refused_for_damaged_hashes_if_a_header_shows_the_archives_last_block`, `a_report_from_surveys_alone_says_that_the_archive_is_still_to_be_compared` (deleted in 7bb174e1)

**Cost.** A holder that has lost both that hash and those two headers needs `--no-archive`. That was so in 9 of 1,800 simulated disasters with an archive.

**Review.** An excused disk's hash still counted as agreement ([A187](A187.md)), and a recovered copy was not compared by hash ([A185](A185.md)).
The random disasters now accept this refusal only if no checked disk has the named store's last block, or the next, intact and committed:
`a_disaster_may_leave_no_disk_that_can_show_the_archives_last_block`
