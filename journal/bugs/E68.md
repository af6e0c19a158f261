# E68: two machines whose monotonic and wall clocks both gain expire a hold early

**Status:** fixed

**How it showed.** Four replicas were up. Both clocks of two machines moved two hours forward, while their replicas ran or between two processes, and a hold
of 90 minutes expired at once. A wake with a wrong hardware clock does that, as does a disk that moves to a clone with the same boot ID. A time service that slews the clocks does it slowly.

**Cause.** The fixes of [C18](C18.md) and [E19](E19.md) advanced a remembered lower bound by one machine's monotonic clock, and trusted the result if it was below the upper bound.
Two fast clocks of four raise that too.

**Fix.** The advanced bound counts only as that replica's own clock, so three machines must vouch for any new lower bound. A replica with a slow wall clock
gets its memory confirmed by two right ones, and tells the others. A memory that is above the upper bound is dropped.

**Test.** `two_machines_whose_uptimes_and_clocks_gain_between_processes_expire_no_hold`, `two_running_machines_whose_monotonic_and_wall_clocks_gain_expire_no_hold`,
`a_noted_time_that_was_contradicted_does_not_come_back_beside_two_fast_clocks`

**Cost.** With four replicas and two slow clocks, one of the slow two must have its memory, and speak wire version 11. If both their machines have rebooted, holds are late as in E19,
although the other two kept running. That looks exactly like this bug.

**Review.** The primary's own monotonic clock could still make a hold early: [E72](E72.md). The README's line on E19 named too few ways for a slow machine to lose its memory.
