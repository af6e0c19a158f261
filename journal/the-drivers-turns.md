# The driver's turns

**The problem.** At a million entries a second, sealing, the protocol, the peer links and durable writes took about 1,100 ns an entry on the primary and 800 on a backup. The limit is about 350.

**The goal is missed.** In the production benchmark, the primary's driver went from 750 to 700 ns and a backup's from 520 to 410, between 24aac7d3 and 05f6fd60. That includes [sealing less often](the-log-goes-first.md) and other changes, and not those below.

## The profile

This is a quick profile with call stacks, of four replicas 20 ms apart at 60,000 entries a second in small requests. The host took most of the cores, so only the shares mean anything.

| Share of the driver's thread, % | Primary | Backup |
|---|--:|--:|
| Polling: requests, with sealing and the hold gate | 22 | 7 |
| Polling: everything else | 15 | 20 |
| Sending to peers, two thirds of it in the kernel | 16 | 18 |
| Receiving and decoding | 9 | 8 |
| Taking in messages, results and calls | 13 | 14 |
| Waking pools, the writer and client threads | 10 | 11 |
| Small jobs, run inline | 7 | 7 |
| Sleeping and waking | 5 | 9 |

No function of ours is above 2%. Hashing a block is about 20 ns an entry, and all copies of it together less. So I was wrong to look for copies and repeated hashing: the cost is for each message and each turn, and not for each byte.

Counted from the timers, four replicas under `target` exchange about 29,000 messages a second:

| | A second |
|---|--:|
| Forwarded writes, 250 µs apart | About 9,000 |
| Read indexes, which every replica asks of every other each 3 ms | 8,000 |
| 250 batches, with their acks, records and answers | 7,750 |
| Clocks, for the hold gate | 4,000 |

## What was changed

- Forwards are a twentieth of a write's usual wait apart, from 250 µs to 1 ms. Between distant sites that should leave a third of them, for 0.4 ms more wait on average. In one site nothing changes.
- While calls are frequent, they do not wake the driver before the next forward is due. Before, the first call woke it only to set a timer.
- The replica is told the time once for a group of calls, and not for each.

**None of these was timed.** The host's theft varied from run to run by far more than they could gain.

## What is left

| Idea | Gain, estimated | Price |
|---|---|---|
| Ask for distant read indexes every 6 ms | A fifth of the remaining messages | 1.5 ms more for a read |
| Ask for clocks once for each batch, in time for its seal | An eighth | The gate must know the seal's phase |
| Weigh the members' claims only when one changes | 2% of the thread | A stale verdict would be a safety bug |
| No answer from the primary to a frontend that has the batch's slots | A few percent | A slow backup's callers would wait for it |

**Single transfers and overload were not improved.** For `peak`, [the last attempt](timeline-of-a-payment.md) found no variant worth over 13%, and shorter timers gained nothing on this kind of processor.
The 68% kept under overload is [partly the ledger's age](overload.md#the-last-figures), since a new ledger kept 88%. Neither could be measured on a shared machine.
