# Links and machines that half fail

A review under emulated links found that congestion looked like death. With a site down and 25% to spare on the remaining link, one pause of 2 s gave
124 view changes in 48 s. Clients stayed on a replica that was seconds behind, and a distant or starved primary led for good.

Figures here are quick profiles unless they say otherwise: one run each, on eight cores of a busy machine. The load is 60,000 transfers a second in requests of 50,
with TLS, an MTU of 1,500, and sites 10 ms apart.

## A connection for heartbeats and acks

| Option | Result |
|---|---|
| Priorities in one outbox | Not built. The bytes that block a heartbeat are already in the kernel, and one lost packet holds up all that follows it |
| Heartbeats on both connections | Not built. Reads start a round of heartbeats every millisecond or less, and each would be answered twice |
| A third connection | Built |

The trap was that a heartbeat names the end of the log, and a backup pulled whatever it lacked. That was right while the heartbeat came behind the batches.
Once it overtakes them, every congested link would also carry up to 2 MiB of pulled copies.

A timer cannot mend that: on a narrow link one batch can take longer than any timeout that still finds a real loss soon. So the primary sends a marker, `Sent`, behind its batches,
and a backup pulls only up to that. Until a view's first marker it believes the heartbeat, so a primary of wire version 11 needs no special case.

With the third connection and the longer timeout, and the old windows, the storm's case gave 2 view changes and no failed payment. The backlog still took over 17 s to clear. That part is flow control's.

## BBR pauses for 200 ms every ten seconds

The review recommended BBR from the p99 of the median second. Its worst seconds are another matter. BBR measures the least round trip again whenever that is ten seconds old,
and sends four packets a round trip for 200 ms to do so. A connection that is never idle is never excused.

A site down, sites 20 ms apart, no loss, and the 21 seconds after the site was lost:

| | Seconds with a p99 over 200 ms | Worst p99 | Usual p99 |
|---|--:|--:|--:|
| BBR for the whole machine | 5 | 293 ms | 97 ms |
| BBR, chosen anew on each socket every 8 s | 0 | 98 ms | 97 ms |

So plain BBR would have cost the target its p99 on real links. Proxies on loopback would never have shown it, since their round trip is microseconds.

Choosing it anew resets the age and keeps the congestion window. The cost is that BBR probes for bandwidth again, and may take a standing queue for part of the path.
Two other ways were considered. Switching to BBR only when a socket retransmits needs a detector, and still pauses on the links that matter. Alternating between two connections would reorder batches.

## Who leads

One number serves for both a distant and a starved primary: the round trip to the nearest majority, timed by gossip on the commit's own thread.
Comparing commit latencies was the first idea, but a backup cannot know what its own would be.

With real replicas, a primary that became 60 ms from the others was replaced after 1.5 s, and one that shared a core with eight busy loops after 2.1 s.

Overload makes whoever leads look starved, so tenures double. In the simulator, a delay that follows the primary moves the lead at most eight times in two minutes.

## Leaving a slow replica

A fixed limit on lag would make every backup refuse under overload, and send all callers to the primary. So a replica refuses only while two peers are ahead of it.
Those peers must still be advancing, or the different places at which replicas stop in a failover would count.

With the refusals and the hedge together, the p99 was 67 ms beside one narrow link and 68 ms beside one lossy link, against 59 and 77 before the fault. A cut link's worst second had 210 ms.
The two were not timed apart. The refusals have a cost: on a machine with a load average of 100, replicas that were only short of processor time turned callers away too.

The clients' hedge has a fixed delay, because their timeout grows with recent waits, and a slow replica thus excused itself. The first version dialled a new connection for each hedge,
and hedged during a change of primary. Three existing tests failed, and were right: it now keeps the connection, and first asks the slow replica whether it is serving.

## A site that is cut off only from the primary

Such a site stopped replicating and turned its callers away, although the third site could reach both. There were three ways to feed it.

| Option | |
|---|---|
| Route every message between the two through a third replica | Everything would work, but a relay would vouch for other replicas' messages, and the far site's payments would cross four lines |
| Let the site follow a backup, as a standby does | Its copy stays current, but it cannot ack or take payments |
| **Hand the lead to a backup that reaches everybody** | Built. It costs one view change, and needs no new message, since gossip already says whom each replica hears |

A link counts only if neither end is known to be deaf to the other. Otherwise one replica that hears nobody would send the lead round the cluster. A nearer or preferred
successor must now have all the primary's links too, or it would hand the lead straight back. At first one extra link was enough, which broke the older promise that one backup with a bad link disturbs nobody. It takes two. In the simulator, the third site leads within three seconds of a cut in either direction or both.

## Three short views

The third short view used to add a second timeout. So three stalls delayed the next failover, which an older test forbids. It had passed only because the wait began at the last heartbeat,
and failed by 3 ms once the schedule moved. The timeout now grows from the fourth short view, as it does from the fourth stall.

## The details at level 6

[The design pages](../docs/design/README.md) have the main rules. These are the exact thresholds and corner cases, as of 10 January 2027.

### Who leads

A replica's *distance* is its round trip to the nearest majority: the median of the last ten gossip periods. It is timed on the thread that runs
commits, so a replica that is starved of processor time is distant too. Three times the longest that the thread ran late in the period is added, since a commit waits for a processor many times.
The primary's own lateness counts only if it leaves the primary 2.5 times as distant as most backups. The primary hands over to a fit backup in four cases. Unless the operator asks, that backup must have all the links that the primary has.

| Reason | Condition |
|---|---|
| `partly_cut_off` | For a second, the backup has had working links to two replicas that the primary has not. So a site that is cut off only from the primary is fed by the third |
| `distant` | For a second, the primary's distance has been over 1.5 times the backup's, plus a heartbeat |
| `preference` | For ten seconds, the backup has had `--prefer-primary`, the primary has not, and the backup's distance has been within 1.5 times the primary's, plus half a heartbeat |
| `hand_over` | The operator has run `mendlog hand-over` |

Under overload, whoever leads may look starved. So the first three wait until the view has lasted a *tenure*. That is one second at first, and doubles,
up to nine minutes, whenever a view ends within four tenures.
