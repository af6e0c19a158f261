# D14: machines that slept together refused holds until they were restarted

**Status:** fixed

**How it showed.** Found in review of C20, by reading. If five machines were suspended for over a minute, as when six replicas run on one laptop,
holds were refused and none expired, although every wall clock was right.

**Cause.** `CLOCK_MONOTONIC` stops during a suspension, so each replica took the sleep for a step of its wall clock, and had no peer
to confirm it.

**Fix.** The replica's monotonic clock is `CLOCK_BOOTTIME`, so a suspension looks like any other pause. No machine was really
suspended to check this: the test replaces the system's clocks.

**Test.** `the_replicas_time_passes_while_the_machine_is_suspended`

**Cost.** Two more readings of a clock each time the driver sleeps.

**Review.** The timer is set from a difference on that clock, for a second at most, and nothing else mixes the two clocks. libfaketime
treats both alike.
