# S773: a state transfer keeps its lowest speed on links that cannot carry it

**Status:** fixed

**Found by** reading the budget, and then by the production benchmark with narrow links.

**How it showed.** In the simulator, with links of 45 MB a second, the p99 during a transfer was 127 ms against 35 before it.

**Cause.** A transfer never went below 64 MB a second, or 200 at a million entries a second, for each replica. And it judged its harm against a latency that it had learned while already at work.

**Fix.** It begins at 16 MB a second, and gives way when the round trips to the serving backups lengthen. [The journal](../a-site-returns.md) has the design.

**Test.** `a_state_transfer_takes_only_the_room_that_the_links_have`, in which the p99 is now 60 ms.

**Cost.** Under traffic, a transfer takes about 1.4 s to reach 64 MB a second. In that test it took 4.9 s against 3.8.
