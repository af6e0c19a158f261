# Late posts, and clocks that are days fast at a start

## The problem

A model's review froze three backups for 9 s, and then posted a hold of 3 s. The post was accepted: a hold was open until its expiry was logged, and nothing
is logged during an outage. The same review restarted all six replicas with clocks two days fast, and every hold expired at once.

## Late posts

| Option | Result |
|---|---|
| Log all due expiries before any post | Not built. A backlog of millions of expiries would delay every post, and the rule would live in the primary, where a replay cannot check it |
| Compare the post's entry time with the deadline, in the ledger | **Chosen,** from level 4. It is one comparison on a hold that has already been found |
| Also pass posts through the gate that reads the clocks for holds | Not built. It adds a round trip between sites to the second half of every payment |

The gate would close one case. A primary is suspended with both its clocks stopped, is not replaced, and seals a post before any peer's gossip reaches it.
The entry's time is then too early. This was reasoned about, and not reproduced. `docs/design/time.md` states it.

While the time is in doubt, entries carry the lower bound, so the comparison could accept a late post. Making every post wait would stop half of all traffic
because of two wrong clocks. So only a post whose own deadline lies between the bounds waits. Finding that deadline takes the ledger's lock, but only during a doubt.
A post whose hold is not found also waits if unapplied batches may have holds.

Two wrong guesses in the tests. Stalling the search for expiries for 4 s deposes the primary, so the test stalls it for 40 ms around the deadline.
Two clocks that are slow by more than the outage lasted cause no doubt, since the log's own time shows them up.

## Fast clocks at a start

The cluster cannot tell a long outage from a bad time source, so a cold start waits if the lower bound is over a day past the last known time.
That is the later of the log's time and the primary's time note.

- The note is not written while the start is uncleared. Otherwise a restart would end the wait.
- Only the primary judges. A backup that returns after a week has an old note, and must not hold up a cluster that has been running.
- The lower bound is used, and not the upper one. Two fast clocks of four then stop nothing, as before.
- A lone replica now keeps the note too. Otherwise an idle day would make its next restart wait.
- Holding back only the expiries was considered. But any payment would move the log's time forward for good, and later holds would then last days too long.
