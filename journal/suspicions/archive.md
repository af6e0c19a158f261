# Suspicions about the archive and restore

What the two reviews of the archive suspected and did not show, and three limits from the inventory of known ones.

| Suspicion | Verdict | Shown by |
|---|---|---|
| `--to-time` beyond the archive's end draws no warning | True, and fixed: [B7](../bugs/B7.md) | `a_time_beyond_the_end_of_the_archive_is_a_warning_unless_disks_prove_the_end` |
| Read-back statements make an emptied store count as verified | True, and fixed: [B16](../bugs/B16.md) | `a_store_that_is_emptied_during_a_read_back_does_not_count_as_verified` |
| A pass that skips a lost epoch table skips that epoch's log | True, and fixed: [B17](../bugs/B17.md) | `a_new_store_gets_the_log_of_an_epoch_whose_table_is_lost` |
| `archive verify` checks only the newest base checkpoint's own tables | True, and harmless: without the older ones a restore keeps the same entries, and only replays more | `a_restore_to_an_early_position_needs_none_of_the_older_checkpoints_own_tables` |
| Without an archive, running a salvage again makes old disks | True, and fixed: [B12](../bugs/B12.md). Filling only some directories needs `--never-started` | `without_an_archive_only_the_operators_word_fills_some_of_the_directories` |
| A restore's marker stays in a directory, and a later restore resumes its plan unasked | True, and fixed | `a_directory_that_has_run_since_its_restore_does_not_bring_back_that_plan` |
| A rehearsal that is recovered without its superblocks is no longer a rehearsal | Not so now | `a_rehearsal_stays_one_if_it_is_recovered_without_its_superblocks` |
| An abandoned salvage without the archive hides the real log from a later restore | True, and fixed with [B10](../bugs/B10.md): the plan warns of the other log | `a_salvage_without_the_archive_that_was_abandoned_does_not_hide_the_real_log` |
| No splicing between two stores | True, and fixed: [B65](../bugs/B65.md) | `pruned_history_is_spliced_from_two_stores_that_both_have_it_damaged` |
| No splicing across over 4,000 blocks with no header | True, and fixed: [B67](../bugs/B67.md) | `a_row_of_over_4000_blocks_with_no_header_is_spliced` |
| Payments wait for the archive if an index run or both checkpoints are lost everywhere | True, and a known issue that cannot be fixed: [B69](../bugs/B69.md) | `known_bug_b69_no_payment_waits_for_the_archive_when_every_checkpoint_is_lost` |
| A replay from position 1 needs room for all the log | True, and fixed: [B68](../bugs/B68.md). Its memory has not been measured | `lost_manifests_are_recomputed_on_disks_that_cannot_hold_the_whole_log` |
