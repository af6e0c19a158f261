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
