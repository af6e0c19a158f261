# V28: a warning stays for good after a restore onto old backups

**Status:** fixed

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** After [V27](V27.md)'s restore, every replica warned that a store "cannot be compared with the log". That outlasted `accept-loss`, two epochs and a cold start, so `status --wait` failed. Payments and uploads went on.

**Cause.** The index of the backup's last blocks is lost, so the comparison cannot learn their hashes. It does not ask whether the loss of that index was accepted.

**At first.** None was tried. The warning must stay for an index that is only out of reach, so the comparison would have to know what each consent covers.

**Fixed later.** A comparison no longer doubts a hash whose index every store lacks, in an epoch whose loss has been accepted. An index that is only out of reach still warns.

**Test.** `entries_that_a_plan_gave_up_leave_no_warning`
