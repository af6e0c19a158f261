# Commits go first on the link, and feeds catch up

**The problem.** On separate machines at a million entries a second, a bare link carried 130 to 150 MB a second. When feeds moved or fell behind, the primary's sending rose to 150, the p99 went to 2 s, and feeds stayed 18 s behind until the load ended.
Those were two faults, [S760](bugs/S760.md) and [S761](bugs/S761.md), and each shows without the other.

Figures here are quick profiles on ten cores of a shared machine, one run each, unless they say otherwise. No answer was wrong in any run that was checked.
The production benchmark ran at 200,000 a second with 300 banks, so `--link-mb 30` stands for 150 at full size. A page or an upload is no smaller at that rate, so their bursts last five times as long as they would.

## Who sends what

These are bytes for each entry, and so MB a second at a million. They come from each socket's counters.

| | To its neighbour | To other sites | Feeds | Answers | The archive | In all |
|---|--:|--:|--:|--:|--:|--:|
| The primary, with a site down | 44 | 30 | 28 | 1 | 0 | 103 |
| The primary, with all six up | 44 | 61 | 21 | 1 | 0 | 127 |
| Its neighbour, which uploaded and had the largest bank's feed | 8 | 1 | 40 | 1 | 45 | 95 |
| A distant backup while it relays | 43 | 15 | 24 | 1 | 0 to 10 | About 87 |
| Its partner | 1 | 28 | 23 | 1 | 0 | 53 |

**The limit.** A primary must send each batch once to each site, which is about 28 bytes packed: 56 with a site down, and 84 with all up, if its neighbour is to have a copy without a detour. It need send no feeds, and already uploads nothing.
On links of 150, the four replicas have about 260 MB a second to spare, and all feeds take 115. So feeds that are all 8 s behind need 3.5 s if they are spread perfectly. Left where they are, the uploader's need 5.8.

## The link

| `--link-mb 30 --feeds-away 8` | The worst second's p99, ms | Feeds level after, s |
|---|---|---|
| Before | 2,867, with five seconds over 1,000 | 4 |
| Pacing alone | 285 | 6 |
| With the new loader and packing, and a first remedy for uploads' bursts | 276; 356 | 5; 7 |
| As it is now | 260; 358 | 8; 6 |

A usual second had about 125 ms there, and 60 with no limit on the link. At full size with `--link-mb 150`, pacing and the new loader took the worst second from 1,098 ms in 0.6.0 to 164, where a usual one had 85.

### The signal

| Option | Verdict |
|---|---|
| Commit latency, which the disk's budget uses | Not built. It comes ten times a second, as a median of five, and does not say whose link is full |
| Priorities on the peers' sockets | Not built. They help only where the queue is in this machine, and it has classes |
| The kernel's round trips of the peers' sockets | Not built. A backup has only one busy connection, which also crosses the primary's queue |
| A setting for the link's speed | One more thing to get wrong, and shared links vary |
| **The least excess of any peer's round trip** | Chosen. It uses the clocks' messages, so peers of 0.6.0 answer it |

I feared that a busy machine would look like a full link. With under two of ten cores idle, a queue showed for at most 2% of the time, and no feed was moved. With under one of twenty idle, during a catch-up, it showed for up to 40% at the primary, and still none was moved.

### The rate

Pages of the last 250 ms never wait, so a wide link behaves as before. Older ones share a rate, by the positions that they cover. Its floor is what keeps the waiting followers level, so no feed is put off without a bound.

A model of the link chose the rule. It has a link of 140, a measurement that is 45 ms old, and on the uploader a put every 90 ms that keeps 1.1 MB queued.

| The rate is cut by | Share of the room used: primary; uploader | The queue at p99, ms |
|---|---|---|
| Any queue of 4 ms | 0.91; **0.41** | 16; 10 |
| The same, but a short queue leaves twice the log's speed | 0.92; 0.58 | 15; 13 |
| **A queue of 15 ms, or one that lasts for four periods** | 0.95; 0.82 | 30; 16 |
| A queue of 20 ms, or five periods | 0.95; 0.85 | 41; 23 |

The first rule looked fine at 200,000 a second, where puts are 450 ms apart. At full size its feeds took 12 s, which fits the model. The last change was not run at full size, and the smaller runs cannot tell it from the one before.

### Less for the primary to send

| Option | Verdict |
|---|---|
| **Pack batches for the neighbour too, once the link has had a lasting queue** | Chosen. 44 bytes become 27. By [earlier figures](compact-entries.md) it costs the primary about 125 ns an entry and the neighbour 85, so a wide link does without |
| **Send the largest feeds elsewhere when the link is full** | Chosen. It works with every client that moves on `UNAVAILABLE`, and for the uploader as well as the primary |
| Feeds always avoid the primary | Not built. It would move about 9 bytes onto the uploader, which is nearly as full, and would move the payments of clients that share a connection |
| The neighbour, or one distant site, passes batches on to the other site | Not built. The first needs a new message and loads the uploader, and the second adds 10 ms for one site's callers |
| Smaller pages | Not built. Their 60 bytes for a copy are mostly IDs and accounts, and old clients could not read another form |

With all six up and `--link-mb 25`, which is just what the primary sent, the p50 went from 178 ms to 83, and the worst second before a failure from 717 to 191. No feed moved in that time, so that is packing's gain by itself.
The silent loss of the primary's site then cost the same as before: a second of 938 ms against 856, and 778 against 791 in another pair. With `--crowded 1 6 14` and `--link-mb 28` neither build's feeds fell behind, so that run shows nothing.

Moving was not timed by itself. With `--link-mb 22`, the uploader ended with 1.7 MB a second of feeds in place of 8, and all feeds were level 13 s after they began 6 s late.
A client chooses its next replica blindly. In a run at 550,000 a second on twenty cores the largest feed went from the uploader to the primary, and took 11 s in all, while two backups had room.

## Feeds that stay behind

`benchmarks/feeds.py groups` has one replica, a million entries a second, and 225 feeds in five groups that begin 10 to 14 s late. There is no link in the way.

| | The followers' speed, against the log's | Level |
|---|---|---|
| Before | 0.16 | Never |
| Four loads at once, eight segments' recipients cached, and no array of whole entries on the way | About 1 | Never |
| **And followers yield to a group behind them** | 3 once they have joined | 5 s after the last began |

One group that began 18 s late was level in 7.8 s. The loader's three changes were not timed apart. That the cache of two segments caused the fall to 0.16 is inferred: the speed fell to a fifth when the third to fifth groups began.

**The wrong guess was that more jobs would do.** A chunk costs roughly 280 ns an entry, so five groups at three times the log's speed need over four cores. The budget for scans rightly allowed under two. Joining the groups is what removes the work.

Neither the tail's length, HTTP/2's windows nor the page pacer was a limit in these runs. The Rust client's window of 4 MiB carries 200 MB a second over 20 ms, by arithmetic. The benchmark's banks have no such distance.
The benchmark's own four threads for followers were 96% busy in a catch-up at 650,000 a second, so it now takes up to eight. Figures for catching up from before that are partly its own.

## What is left

- **Uploads do not yield the link.** A put of 4 MiB keeps about 1 MB queued, which is 8 ms at full size and probably most of the difference between 60 and 125 ms above. Pacing puts would lengthen them, and so change when they overlap.
- **The start of a catch-up can still overfill a very tight link.** With `--link-mb 22 --feeds-away 4` and 0.6.0's clients, two runs had worst seconds of 467 and 432 ms. In a third the primary lost its quorum a second after the feeds began, and the worst second had 2,572.
  It was back to normal 7 s later. The uploader's queue was at its limit, so I infer that acks were dropped. The first rate of 16 MB a second is more than that link had to spare, and a link of full size would have room for it. No lower one was tried.
- **Payments still feel a catch-up.** Its worst second had about twice the usual p99, on a narrow link and also on a wide one with few idle cores.
- **A replica cannot say where a feed should go.** That needs the peers' spare room in their gossip, and a hint that clients understand.
- **Groups that are over 33 million entries apart do not join,** and neither do fewer than eight feeds. Each then needs about a core to catch up at this rate.
- **A live feed's processor time is unchanged.** The tail and its pages are about 3% of a backup's profile. The rest of the 700 ns is sockets, TLS and HTTP/2, which payments share.
