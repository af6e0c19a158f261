# T11: a standby whose disk takes no writes is called whole

**Status:** fixed

**Found by** an independent test of disk faults under load, by a model.

**How it showed.** A standby's writes failed, and it had flushed 6 of 3,006 entries. `member list` called it whole, and `member replace` retired a healthy voter for it.

**Cause.** Wholeness looked only at what had been applied, which happens in memory.

**Fix.** It also needs the flushed log to keep up, and the disk not to be stalled.

**Test.** `a_standby_whose_disk_takes_no_writes_gets_no_seat`

**Cost.** None.
