# What time it is

**The problem.** Holds expire by the times in the log, which never go back. So a primary stamps a batch with the middle of the clocks that it knows, and one wrong clock
does nothing. With an even number it took the lower of the middle two, since a clock that is dragged forward cannot be put back. I thought that erring low was harmless.

**It is not.** On real machines two clocks were an hour slow, and a partition silenced two right ones. Of the four that were left the lower middle was slow, so the log's time stood still for
some seconds. When the partition healed it leapt, and 7,170 holds that had been stamped meanwhile expired early in real time ([witness.md](witness.md)). By the log's own times none was early, which is why the
simulator's checks had never minded.

| Option | |
|---|---|
| The upper middle | Two fast clocks would then expire every hold, for good |
| Refuse writes while the middle two disagree | Always right about holds, but stops all payments for the sake of them |
| Let the time run on by the primary's monotonic clock | It forgets a lag at each change of view, and would never lose a lead. Not built |
| **Remember a silent peer's clock** (2000cd4) | It is kept as an offset from our monotonic clock, so it runs on by itself |
| **Of two in the middle, believe the one nearer to the log's last time** (2000cd4) | For a primary that has restarted, and never heard the silent ones |
| **Wait up to a second after a start, if the middle two disagree** (cf08113) | An independent reader showed that after a blackout the log's time is old, and so nearer to the slow pair |

Each has a test in the simulator that fails on the code before its commit; the first two changes were taken out together, and not one by one. The first form of one test did not fail: its clock
stood still for less than its hold's timeout. The last test's first two forms failed with the fix too, and were rewritten before it landed: one sent its request twice, and the other did not find its hold by ID.

**What is left.** A primary that restarts with two replicas down and two clocks slow, and whose log is older than half their error, cannot tell which pair is right. It believes the slow
one. [promises.md](../docs/promises.md) says so. The random seeds still do not check expiry against real time, and should.
