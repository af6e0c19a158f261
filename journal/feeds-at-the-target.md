# Feeds at a million entries a second

**The problem.** The target has feeds on, but every run of it had them off. The tail held 131,072 entries, which is 130 ms at that rate.
On 12 cores, after the banks stopped for 300 ms, all 225 of a replica's followers fell out of the tail and did not return while the load lasted.
History costs about 3 µs an entry, mostly to parse a whole block for each, and the budget gives scans fewer threads when payments wait.

| Option | Verdict |
|---|---|
| **Keep four seconds of the log in the tail** | Chosen. It also covers a follower that moves after a lost site. It costs 1.1 GB at this rate, and 140 MB at the customer's peak |
| Keep entries only while a follower needs them | Not built. A follower that comes from another replica is not known beforehand |
| Decode a window of history once for all banks | Not built. A chapter's bank index is sorted by bank, so each window would read all of it. This is what would help after a longer absence |
| Encode a page entry by entry, and prefetch a bank's entries | Kept, with no gain shown: the replica's cores are the same within the noise. They were not timed apart from the longer tail |

## Runs

One replica with TLS and its data in memory took a million entries a second from 900 banks, and served 225 feeds. `benchmarks/feeds.py stall` does that.

| Machine | Code | Feeds' lag at p99, ms | Payments' p99 | The replica's cores | Its memory, MiB |
|---|---|---|---|---|---|
| 32 idle cores, alternately | 976e67a4 | 115, 112, 109 | 6 to 9 in a typical second | 5.7, 5.4, 5.3 | 1,006, 982, 994 |
| | 7ae21f0d | 108, 139, 108 | The same | 5.8, 5.4, 5.5 | 2,086, 2,110, 2,066 |
| Quick profiles: 12 cores of a busy machine, shared with the load; random IDs | 976e67a4 | 5,800, 7,143 | 545, 545 over the run | | 1,190, 1,158 |
| | 7ae21f0d | 807, 250, 328 | **10,027,** 502, 541 | | 2,527, 2,193, 2,195 |

So the change gains nothing where cores are plentiful, which I had not expected. Where they are short, it keeps the feeds current.

**In one quick run the payments collapsed,** to 854,000 a second. Another measurement had the neighbouring cores, and the replica alone was using nearly all twelve.
Feeds from the tail do not give way to payments as scans do, so a replica that cannot afford both now slows both. I did not show that this was the cause.

A follower that is over four seconds behind at this rate may still not catch up on a busy voter. A standby has no such load.
