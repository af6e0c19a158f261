# U26: an imported post does not get its hold's reference

**Status:** fixed

**Found by** an independent test of the clients and connectors, by a model.

**How it showed.** A `post` line with no reference was logged with none. Every client gives it the hold's.

**Cause.** The import never read the hold.

**Fix.** It looks the hold up just before it sends the line, after the ID is derived. A line that has been logged is compared under the reference that it had, so a rerun matches it whichever release sent it.

**Test.** `an_imported_post_gets_its_holds_reference`, `a_rerun_finishes_a_file_whose_first_post_was_logged_without_its_holds_reference`

**Cost.** A look-up for each request with such lines. If it fails for five seconds they go with no reference, and the import says so. So does, with no note, the post of a hold from before the ID window whose ID the importer has used too. The command of 0.4.0 calls such a line a conflict on a rerun.

---

# U26 of 0.6.0: above 2 GiB, a restore to a position kept no refusal

**Status:** fixed

**Found by** an independent test of the standard geometry at its real size, by a model.

**How it showed.** With 2.2 GiB of log, a plan cut off one refused transfer and kept none. It gave no reason. Sent again, the transfer was paid.

**Cause.** The plan replayed the log on a disk in memory, and so gave up if the checkpoint and the log passed 2 GiB. No test's geometry reached that.

**Fix.** The replay uses a scratch directory, and has no limit on its length. If a block is lost, or the plan has no room for more refusals, a warning gives the position at which it stopped. See [Plans at the real size](../plans-at-size.md).

**Tests.** `a_replay_on_a_scratch_disk_gives_the_same_plan_and_leaves_nothing_behind`, `a_plan_that_has_no_room_for_every_refusal_says_where_it_stopped` and `a_refusal_is_kept_whichever_later_object_of_the_log_is_lost`. None of them writes 2 GiB. The script that found the bug does.

**Cost.** A plan with a target now needs a replica's memory, scratch space and minutes of replay on a large ledger, where it used to skip the work. `--forget-refusals` still skips it.
