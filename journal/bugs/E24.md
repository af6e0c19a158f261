# E24: the Java client can get a second thread, and then stops for good

**Status:** fixed

**How it showed.** After a call at the instant when its idle thread ended, a client had two threads. Under load it stopped
sending, and `close()` hung.

**Cause.** A `ScheduledThreadPoolExecutor` has no maximum size.

**Fix.** Its maximum is 1. The flag that schedules sending is also cleared if sending throws.

**Test.** `tasksThatArriveAsTheIdleThreadEndsNeverRunTogether`

The fault is within the client. No replica is in trouble, so there is no status whose advice could be checked.

**Cost.** None.

**Review.** The change and its test were read for siblings and races, and the client's tests were run. Nothing was found.
