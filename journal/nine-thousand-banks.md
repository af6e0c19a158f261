# Nine thousand banks

**The problem.** One replica's share of 9,000 banks is 1,500, each with a connection and a feed. With 25,000 payments a second they filled both client threads (1.93 cores),
and the p99 of a quick run's first second was 50 ms, against 3.6 ms with 150 banks. The feeds' lag had a p99 of 73 ms. At its limit a replica evicted live connections, which dialled again.

| Question | Chosen | Not chosen |
|---|---|---|
| How many threads? | Up to eight, which come into use with every 96 connections | All of them always: four threads cost 10 µs more for each transfer at 900 banks ([the runs](the-commit-thread.md#the-peer-links)). One for every four cores, my first choice: on eight cores the two threads were full again, with a p99 of 90 ms |
| How do answers go first? | Each thread lets four pages through, and then polls again | A lock that feeds take in turn: a bank that has used its time slice would hold it. Threads for feeds alone: a feed shares its connection with payments |
| Who encodes a page? | The offload thread, above 32 entries | An entry takes about 1 µs, so a replica's share of a million a second would take half a core from the answers |
| How large is the pool? | 512 KiB for each bank that has connected | A share of the memory outright, which would let a few hostile banks take gigabytes |
| What happens at the limit? | The newcomer is told why. The last places are kept for banks that have none | Evicting from whoever has most, which is an honest bank when all have one |

A bank at its own limit of 64 still loses its oldest connection. Refusing the new one would lock a bank out after a crash, until its dead connections had timed out.

With 225 banks and 250,000 entries a second in requests of 24, one replica sent 500,000 entries a second to feeds. In one quick run the payments' p99 was 6.6 ms, and the lag's 40 ms.
The tail still holds 131,072 entries, which is only 130 ms at a million a second. A feed that stalls for longer reads history until it has caught up. That was not measured.

The Python client started a thread for each page. It now has one for each stream, at most four pages ahead. Its rate was not measured.

## Quick runs

One replica with mutual TLS and its data in memory took 25,000 single payments a second for 10 s. It and the load had 14 cores of a very busy machine. Every run is here.

| | Payments' p99, ms | Feeds' lag at p99, ms |
|---|---|---|
| 9588f56d, 1,500 banks | 52, 1,196, 66 | 83, 233, 94 |
| fa43e178, 1,500 banks | 375, 83, 14, 8.3, 9.4, 19 | 160, 84, 45, 41, 42, 45 |
| fa43e178, 150 banks | 3.9, 65, 4.7, 5.4 | 37, 43, 37, 37 |

**These do not show that the goal of 1.5 times is met.** The last four runs were back to back, and give 1.5, 1.7 and 3.6 times. In those with 1,500 banks the load generator was itself 2.3 to 5.7 ms late at p99.
I blame the machine for the runs of 375 and 83 ms, since one with 150 banks was slow too, but did not check that. An earlier pair on 12 cores had 3.9 against 3.1 ms in its first second.
Nothing was run on an idle machine, or with six replicas and all 9,000 banks.

[On an idle machine](results/2027-01-08-storms-banks-and-attacks.md#banks) the ratio was later 1.17 to 1.27, and the Python client kept up.
