# G12: fast clocks that join a cold start late expire holds without a wait

**Status:** open, untouched

**How it showed.** Six real replicas restarted, four of them with clocks three days fast. The two right ones and two fast ones started first, and served. When the other two joined,
a hold of one day expired. The same six wait, and keep the hold, if they start together.

**Cause.** The wait is judged once, before the start is cleared. Two fast clocks of four are within what the cluster promises to tolerate, so it serves. The next two then look like
an operator who confirms a step by restarting two replicas, or like right clocks that join two slow ones.

**Options, none built.** A primary could wait whenever its lower bound leaps by over a day, even in a running cluster. `accept-time` would then replace restarts as the way to confirm such a step,
and the end of [E19](E19.md) would need it too. Backups must not note the leap meanwhile, and a replica that was merely away for days must not stop payments when it becomes the primary.
Waiting at a cold start for any two fast clocks would break the promise to serve with two wrong ones, and would still miss a start with only one.

**Test.** `known_bug_g12_fast_clocks_that_join_a_cold_start_late_expire_no_hold`
