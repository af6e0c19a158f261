# A failover that needs a replica which is catching up

**The problem.** A backup acked nothing until it had copied all that it had missed, and a restarted one also needed a whole checkpoint. So if the primary failed
while two replicas were catching up, writes stopped for a time that grew with the absence and with the ledger.

The lab's `failover-in-catch-up` shows it. A site misses 4.6 million entries, and returns with disks of 125 MB/s. Half a second later the primary freezes.
At 976e67a4 writes stopped for **3.7 s**, in which three new primaries resigned for lack of progress (one quick run).

## Options

| Option | Verdict |
|---|---|
| Copy faster | Not tried. Pulls are already pipelined, and no rate bounds the pause |
| Skip to the newest checkpoint, and count without it | Half of the answer. A checkpoint can be two million entries old, and the log after it remains |
| Vouch, as a full disk does | No. That acks the view's starting log, and no new batch |
| Always skip to the commit point | Not built. A restart would count sooner, but every catch-up would be slower, and would lean on the weaker meaning of *caught up* |
| The primary says when it needs a backup | Not built. It needs a new message, and a new primary assumes for a whole timeout that the old one is alive |
| **Skip to the commit point when gossip shows no majority without this backup** | Built. See [the design](../docs/design/protocol.md#refinements) |

It needed no new format or message. A superblock could already record a gap in the log after the checkpoint, for replays from the archive. The check at startup already
walked the log backward and fetched what it found missing.

## Result

The longest pause was **252, 204 and 202 ms**, with one view change each. On later code, beside three other clusters, it was **349, 537 and 235 ms**, so one run in six
missed the goal of 500 ([the runs](results/2027-01-08-gray-failures.md)). In the simulator it was 130 to 352 ms,
with 2,600 or 5,200 blocks missed, slow disks, and sites up to 20 ms apart. Nothing on that path grows with the ledger: it is at most 16 MiB of log, a pull and a few superblocks.
That is reasoning, since the case was not run on a large ledger.

Four changes went in together, and were not timed apart:

- The skip itself.
- A restarted replica counts before it has its checkpoint.
- State transfer pauses until the first ack. With no commits the budget lifts every limit, so the transfer had the disk just when the log needed it.
- The first pull of a view avoids the last primary, whose gossip still looks fresh. Asking it cost 260 ms, by calculation.

## What it costs

- **An old disk may now ack before it has every committed entry.** The numbered rules need only its head. But "any four keep serving" needs a copy among any four,
  so a restarted replica does this only beside three peers that hold everything. An empty disk never does, because the promises say that it does not count.
- The stretch comes backward, 1 MiB for each round trip, which is slower than pulling. So a long one is replaced by a checkpoint.
- Afterwards the slow disk is one of the four. In the lab the p50 stayed near 90 ms, against 32 before, for the 12 s that the run lasted.

## Wrong guesses

- I judged a peer's lag by its gossiped length alone. That is a period old, so with the tests' small windows a healthy peer could look far behind. Its own count of missing blocks now bounds it.
- A peer that had just crashed still counted among the three holders, for 430 ms. The test of that guard found it.
- Only a state transfer closed a gap, and it needed a manifest. So a skip before the first checkpoint left the replica "catching up". Three tests found that.

## Afterwards

The shortcut for a restarted replica was withdrawn: see [K102](bugs/K102.md). Only one that has lagged still skips.
