# S630: a version 7 ID that is over an hour ahead passes the fence

**Status:** fixed

**Found by** reading the fence while working on [K30](K30.md), by a model.

**How it showed.** In the simulator, a transfer whose ID was dated two hours ahead, as by a wrong time zone, and which had no `created_at`, was paid at once after a restore.

**Cause.** The fence took any date over an hour after the opening for new, because the old ledger could not have run it. That holds only for `created_at`. The ledger runs such an ID as an undated one.

**Fix.** From level 7 it waits for the marks as an undated ID does. Once its date is within the hour, the bank's remembered lead covers it.

**Test.** `a_version_7_id_that_is_hours_ahead_waits_as_an_undated_one_does`

**Cost.** None.
