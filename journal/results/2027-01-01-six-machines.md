# Six machines, 1 January 2027

On six separate machines, mendlog **holds 150,000 single transfers a second through the loss of the primary's site,** with a longest wait of
about half a second, and takes **1.3 to 2.3 million a second in full batches,** against a target of 450,000. With sites 10 ms apart, **p99 is about 55 ms,
and misses the 35 that is aimed for.** It used to be over a second at times: [the journal](../packets.md) says why.
These runs had a client that kept a gap between its writes. That has been removed, so to repeat them, spread the load over two machines.

Each replica had a virtual machine with 4 cores (AMD EPYC) and 16 GiB, and the load one with 8, near all six.
Their network is tunnelled on those same cores, with 60,000-byte packets and round trips of about 2 ms. The hosts are shared, and
one machine can be half as fast as the next. There was no TLS. `bench` checked every outcome and balance, and found none wrong, but for one false alarm below.

```sh
# On each machine, with I from 0 to 5. Replicas 0 and 1 share a site, and so on.
mendlog format --data DIR --cluster six --replica I --replicas 6
mendlog start --data DIR --cluster six --replica I --peers a:7500,b:7500,c:7500,d:7500,e:7500,f:7500 \
    --listen 0.0.0.0:7400 --http 0.0.0.0:7600 --insecure       # and --relay-from 1GiB for direct sending

# On a seventh: single transfers, and full batches
export MENDLOG_ADDRESSES=a:7400,b:7400,c:7400,d:7400,e:7400,f:7400
mendlog bench --rate 150000 --clients 900 --accounts 1000000 --holds 0.3 --duration 65s --json
mendlog bench --batch 8000 --clients 8 --in-flight 2 --accounts 1000000 --duration 20s
```

## Single transfers, and losing a site

Sites were 10 ms apart. `f659242` and `d160b32` took turns on the same machines, for 65 s each. After about 41 s the primary's site fell silent, to clients too,
and did not come back. Every run averaged 149,800 a second or more, and nothing was shed. `bench` gives percentiles for each second; times are in ms.

| | Before, `f659242` | After, `d160b32` |
|---|---|---|
| With no fault, the median second's p50 | 35, 35, 29 | 31, 31, 32 |
| The median second's p99 | 62, 74, 55 | **54, 53, 57** |
| The worst second's p99 | 1,368; 4,112; 1,663 | **133, 141, 389** |
| Packets that the load's machine dropped | 66,000; 228,000; 120,000 | 0, 0, 230 |
| At the loss, the longest pause | 210, 192, 30 | 171, 179, 167 |
| The worst second's p99 | 950; 1,139; 3,047 | 326, 365, 313 |
| The longest wait | 1,090; 1,679; 3,178 | **424, 496, 416** |
| The whole run's p99 | 713; 2,032; 823 | 106, 106, 125 |
| The whole run's longest wait | 2,195; 4,555; 3,178 | 424, 496, 705 |
| Times that the 900 clients changed replica | 6,170; 12,199; 7,902 | 352, 351, 371 |

A few answers end a pause, so it flatters: most stopped for about 250 ms. The hosts took up to two of the load's eight cores.

**Other runs, some worse.** An earlier series, before the last fix, had whole-run p99s of 65 and 65 against 1,720, 2,179 and 4,456, and longest waits of 778 and 762. It left too little
time for `bench`'s check, so a third run gave no figures, and two of the old code's looked their transfers up in the next run's empty cluster.
On a second set of machines, whose hosts took up to three of the load's cores, three 20 s runs of `d160b32` had median seconds' p99s of about 50, 110 and 140, and longest waits of 877, 516 and 705.
Three with [one small change](../packets.md#after-the-loss-of-a-site) had about 90, 95 and 140, and 520, 510 and 1,343.

## What bounds the wait

Runs of 20 s with no fault, on the first set of machines and seven more. With two machines of load, each had half the clients, and the worse one's p99 is given.

| Cores for a replica | Machines of load | Code | p99, ms |
|---|---|---|---|
| 4 | 2 | `f659242` | 46, 51 |
| 4 | 2 | `d160b32` | 45, 76 |
| 8 | 1 | `d160b32` | 119, 62 |
| 8 | 2 | `d160b32` | 74, 58, 87 |

So the waits of a second came from the load's one interface, and not from the replicas. Nor do more cores help, though the hosts took one or two of those eight.
Even at 60,000 a second, p99 was 33 ms in a quiet hour (`f659242`) and 51 in a busy one (`d160b32`). These machines cannot show whether better ones would meet the target.
In these runs the new code had stray seconds at 110 to 160 ms that the old did not, which is [not explained](../packets.md#after-the-loss-of-a-site).

**Ten minutes** of `f659242` at 150,000 a second, with no added delay, answered all 90 million transfers with **no view change**
and no pause over 56 ms, and left 10.4 GB on each disk. Its p99 was 1,507 ms, and clients changed replica 176,000 times. It has not been repeated.

## Full batches

With sites 10 ms apart, one run of `d160b32` took **1.55 million a second,** with a p99 of 148 ms. On the busier machines, with that small change, it was 1.25 million and 434 ms.

The rest is of `f659242` with no added delay, formatted afresh for each run, with the two ways taking turns. Bytes are the interface's count, over entries committed.

| | Relays, as shipped | Direct |
|---|---|---|
| Millions a second | **2.26, 1.98, 2.15** | 1.80, 2.13, 1.97 |
| p99, ms | 94, 114, 110 | 139, 105, 107 |
| Bytes that the primary sends for each entry | **46, 47, 47** | 225, 226, 225 |
| That is, in Gbit/s | 0.7 to 0.8 | 3.2 to 3.8 |
| Bytes that it receives | 40 | 40 to 42 |
| Bytes that a backup sends | 27 to 53 | 4 to 10 |

These links were not the limit, so the rates are within each other's noise. The gain is a fifth of the bytes. Single transfers
make small batches, which are not relayed: in the ten minutes the primary sent 358 bytes for each, or 430 Mbit/s.

## When links are full

These are earlier runs, on one machine with capped links. The reasoning is in [the journal](../copies-on-the-wire.md).

### The set-up

One virtual machine of 32 cores, shared with other work at a load of 60 to 140. Six replicas and two load generators ran in
network namespaces on a bridge, without TLS or added delay, with their data in tmpfs. What each replica *sent* was capped:

    tc qdisc add dev LINK root tbf rate 250mbit burst 128k latency 50ms
    mendlog start ... --relay-from 64KiB     # the default; 1GiB for five copies of everything

Each run had a fresh cluster and lasted 8 s (6 s at 1 Gbit/s), and the variants took turns. The generators' own delay had a
p99 of 4 to 80 ms, so latencies are rough. `bench` checked outcomes and balances, and found none wrong.

| Load | `mendlog bench --accounts 100000`, twice at once |
|---|---|
| Full batches | `--batch 8000 --clients 6 --in-flight 2`, both |
| Uneven | `--rate 10000 --clients 200 --holds 0.3` and `--rate 60000 --batch 4000 --clients 12` |
| Flood | the first of those, and full batches |

### Full batches at 250 Mbit/s

| | Five copies | Relays |
|---|---|---|
| Thousands a second, as shipped (2 MiB may always be uncommitted) | 72, 55, 85, with view changes | **453, 397, 437** |
| The same with 512 KiB, as in all else below unless it says so | 123, 120, 123 | 305, 389, 345 |
| Copies that the primary sends | 5 | 1 |
| Copies that a backup sends | 0 | 0.8 |
| Bytes on the primary's link for each entry | 221 to 226 | 50 to 56 |
| Bytes on a backup's, with forwarded requests and answers | 17 to 27 | 39 to 51 |

Bytes are the interfaces' counts, over entries committed; copies are from the counter `mendlog_pushed_blocks_total`.
At 56 bytes, 450,000 a second need 200 Mbit/s of the busiest link; at 223, they need 800.

### Uneven traffic at 250 Mbit/s

| | Five copies | Relays |
|---|---|---|
| Single transfers, p50 in ms | 44, 40, 36 | 7, 76, 19 |
| Single transfers, p99 | 133, 100, 109 | 41, 177, 64 |
| Batches, p99 | 283, 174, 161 | 132, 1024, 207 |
| Megabytes that the primary sent | 180, 187, 171 | 74, 62, 71 |
| Flood: batches, thousands a second | 106, 80, 105 | 96, 75, 135 |
| Flood: single transfers, p99 | 202, 336, 196 | 194, 311, 107 |
| A backup frozen: longest pause in single transfers, ms | 98, 65, 63 | 66, 45, 69 |
| A backup killed: the same | not run | 35, 53 (a third run hit the primary: 162) |

With no fault those pauses were 33 to 69 ms, so a relay's loss does not show above the noise. In the simulator a frozen relay
delays one batch, by 50 ms, and a dead one delays none (`crates/sim/tests/cluster/relays.rs`).

### When the processors are the limit

These mostly measure the other work on the machine. Four of the six runs in the first row had view changes, two of each kind.

| | Five copies | Relays | Relays for every batch |
|---|---|---|---|
| 1 Gbit/s, full batches, thousands a second | 247, 383, 204 | 281, 291, 268 | |
| 1 Gbit/s, 20,000 singles and 200,000 in batches: batches served | unfinished, 200, 173 | 153, 153, 172 | 183, 159, 177 |
| The singles' p99, ms | unfinished, 57, 125 | 191, 141, 101 | 75, 295, 76 |
| 30 Gbit/s, full batches, in turn | 354, 409, 544 | 444, 364, 472 | |
| The same, both clusters at once | 147, 274, 440 | 147, 292, 464 | |

### Three sites, 10 ms apart

One run of each, as shipped, on loopback through delaying proxies, with the whole log replayed and checked afterwards. About
40,000 a second were offered in requests of 1, 20 and 4,000. A backup was frozen, and then each site in turn was killed or cut off.

| | Five copies | Relays |
|---|---|---|
| Every promise | held | held |
| p50 and p99, ms | 46, 203 | 53, 270 |
| Longest pause, ms | 239 | 212 |
