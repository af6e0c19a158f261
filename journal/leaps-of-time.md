# Leaps of the time

A cold start waited if the clocks were over a day past the last known time. That was judged once, so fast clocks that joined later expired every hold ([G12](bugs/G12.md)).
The same leap has other ways in: a rolling restart with a bad time source, and machines that wake from a suspension with wrong hardware clocks, which moves their monotonic clocks too.

## Options

| Option | Verdict |
|---|---|
| Wait at a cold start for any two fast clocks | Breaks the promise to serve with two wrong clocks, and misses the other ways in |
| Judge again for some minutes after a start | A timer, which a slow operator outlasts |
| Stop serving whenever the lower bound leaps | Simple, but a running cluster would stop payments that do not depend on the time |
| Treat a leap as a doubt, and serve plain payments even at a cold start | After a real outage of three days, every entry would be dated three days back until somebody noticed, and dated payments would be refused one by one. One clear wait is kinder |
| **Treat a leap as a doubt, which also keeps a cold start from being cleared** | Chosen. One function decides, inside the bounds that every user of the time reads |

## What the last known time is

It is the latest of the log's time, the note on the disk, the time at which this process last served, what the operator has accepted, and what any peer knows by the same rule.

- **A replica that was away for days** sees a leap, since an idle log shows nothing. It tells its peers its last known time, and one that knows a later time replies.
  Nothing is sent while there is no leap, so the simulator's schedules did not move.
- **A leap is neither remembered nor noted.** Otherwise a restart, or a backup's `KnownTime`, would end the wait.
- **An empty disk knows no time,** so it confirms none. It would otherwise take the fast clocks' time while it was rebuilt, and pass that on.
- **The known time advances only in a cleared view.** Clocks that are read one by one during a start could otherwise cut 25 hours into 23 and 2.

Steps of under a day, with service in between, still add up. No rule can tell those from a cluster that is switched off every night.

`mendlog dev` now repeats `accept-time` while it runs, since a laptop that sleeps for a weekend is a leap.

## E19

The rule does not bear on [E19](bugs/E19.md), whose error is in the other direction and can be of any size. But that case already is a wait: no post is decided inside the doubt, and
the hold expires once a fifth replica or a corrected clock settles it. What it lacked was a reason in the status, which it now has. No command ends it, because "the clocks are right" does not say which two.

The rule adds one step there. If the two slow clocks hid over a day, the fifth replica brings a leap, and the operator must accept it.

## The details at level 6

[The design pages](../docs/design/README.md) have the main rules. These are the exact thresholds and corner cases, as of 10 January 2027.

### Leaps

The lower bound never moves over a day past the last time that the cluster knew: that of the log, of a replica's note, or at which a replica last served
(`crates/cluster/src/clock/leap.rs`). Clocks that say more put the time in doubt, and the lower bound stands still. No hold is placed or expires, and the ID window's time does not advance.
A running cluster serves the rest, as in any doubt. A cold start serves nothing, since it cannot tell how old its timestamps would be.

Correcting the clocks ends the wait, and so does `mendlog accept-time`, which `mendlog dev` gives itself. No replica notes a leap, so a restart does not end it.
A replica that was merely away learns the last known time from its peers.

### Large steps

One bad time source can step every clock at once, and the log's time never goes back. So a replica whose wall clock has stepped forward
by more than 60 s against its monotonic clock does not vouch for the step. It gives its time from before the step as its lower reading, and its
actual clock as its upper one. Its status has a warning. The monotonic clock is `CLOCK_BOOTTIME`, so a machine's own suspension is no step. The doubt ends when the clock is set back, when two peers vouch for a time as late (or one, in a cluster of under five),
or when the operator runs `mendlog accept-time`. A new process compares its wall clock with its note and the uptime, and doubts a step in the same way.
After a reboot, or with no note, it cannot tell. If the lower bound is over 60 s above the upper one, too many clocks are wrong, and the time is in doubt.
