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
