# T10: a watermark whose write hangs stops with no warning

**Status:** fixed

**Found by** an independent test of disk faults under load, by a model.

**How it showed.** Writes to all six watermark files hung, and `status --wait` passed. The data disks were then rolled back, and the cluster served without ten payments.

**Cause.** Only a write that failed was reported.

**Fix.** One that has taken ten seconds counts as failing. Payments still do not wait for a watermark, so this does not prevent that loss, which needs every disk to be old. The status no longer claims the protection.

**Test.** `a_watermark_that_cannot_be_written_is_a_warning_and_stops_no_payment`

**Cost.** None.
