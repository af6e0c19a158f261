# W44: a plan does not hear of the watermarks

**Status:** fixed

**Found by** an independent test of [watermarks](../watermarks.md), by a model.

**How it showed.** Six data volumes were rolled back by 20 payments, and every machine kept its watermark. `recover` named no loss if it read saved surveys, or if fewer than four replicas had started on those disks. In the second case the ledger paid at once.

**Cause.** A plan learns of a watermark only from the `shortfall` note. A survey did not carry the note, and a replica wrote it only with a majority in touch.

**Fix.** Surveys carry it. A starting replica writes it as soon as its own disk is short of a watermark.

That left disks on which no replica had started. So each data directory now names its machine's watermark file, and a survey reads that. The checker compares it by hash with the kept log, as it does a superblock's head. A flag for the path was rejected, since forgetting it would grant permission.

**What no plan can know.** A disk that is read on another machine has no watermark beside it, and a snapshot from an earlier release names none.

**Test.** `machines_that_boot_on_their_old_volumes_wait_until_they_have_the_new_ones`, and `a_plan_hears_of_watermarks_before_any_start_on_the_old_disks`, which began as an expected failure.

**Cost.** One more small file in each data directory, and a note if a replica starts behind.
