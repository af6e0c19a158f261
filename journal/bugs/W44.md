# W44: a plan does not hear of the watermarks

**Status:** open, partly fixed

**Found by** an independent test of [watermarks](../watermarks.md), by a model.

**How it showed.** Six data volumes were rolled back by 20 payments, and every machine kept its watermark. `recover` named no loss if it read saved surveys, or if fewer than four replicas had started on those disks. In the second case the ledger paid at once.

**Cause.** A plan learns of a watermark only from the `shortfall` note. A survey did not carry the note, and a replica wrote it only with a majority in touch.

**Fix.** Surveys carry it. A starting replica writes it as soon as its own disk is short of a watermark.

**What is left.** If no replica has started on the old disks, there is no note. `recover` and `restore` should read the watermark files, whose paths the data directories could record. That was not tried.

**Test.** `machines_that_boot_on_their_old_volumes_wait_until_they_have_the_new_ones`, `known_bug_w44_a_plan_hears_of_watermarks_before_any_start_on_the_old_disks`

**Cost.** A replica that starts behind writes one more small note.
