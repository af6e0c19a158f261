# Faults under load on separate machines, 2 January 2027

Someone who wrote none of the code ran commit `239fc83` twice, once with each kind of I/O, and checked what the clients
sent and received against the promises. **No promise broke.** Each run was made once, and both were checked to the end.
Later commits have not been through this check.

## Set-up

There were six virtual machines with 4 cores, in three sites 10 ms apart, and a seventh with 8 cores for the load. All
connections used TLS. Their traffic passed through tunnels that use the machines' processors, so times are only a guide.
Each run lasted two minutes and offered about 100,000 transfers a second:

- 20,000 from [the witness](../../testing/black-box/README.md): 600 clients as the operator, and 12 as three banks, two of which had low limits.
- 80,000 from `mendlog bench`, as 300 banks, with 20% holds. 100 of the banks followed their feeds.
- A few payments through `mendlog pay`, sent again under the same ID by new clients. Two banks used every ID.

Two checks were written for these runs, and are not in the repository. One is that of the resent payments. The other derives a
bank's feed from the whole log, and compares it with what `mendlog log` printed: five feeds followed through the faults, and
three read from history afterwards. In a rehearsal it found a line that had been deleted on purpose.

## Results

| | `--io uring` | `--io thread` |
|---|---:|---:|
| **Faults** | 21 | 20 |
| Power cuts of one replica; of a site; of all six | 1; 2; 4 | 1; 1; 4 |
| Primary killed; primary paused; site paused | 2; 1; 1 | 1; 1; 1 |
| Partitions: a site, a site in one direction, three against three | 3 | 3 |
| Disk emptied; formatted by mistake | 1; 1 | 1; 1 |
| Old disk, in a cold start of four | 1 | 1 |
| Disk of another founding; of a copy that had forked | 1; 1 | 1; 1 |
| Twenty sectors damaged on each of the six | 2 | 2 |
| Three disks emptied after a power cut of all six, then `mendlog recover` | 0 | 1 |
| **Checked** | | |
| The witness's acknowledged entries found at their positions | 2,515,226 | 2,430,418 |
| Transfers that `bench` had answered and checked itself; unanswered | 8,960,175; 0 | 8,960,358; 0 |
| Entries replayed through the model | 12,418,454 | 12,322,712 |
| Reads compared with the model | 97,095 | 92,018 |
| Answers to retries compared | 13,860 | 14,097 |
| Operations that Porcupine accepted | 30,879 | 29,078 |
| Expiries judged in real time | 273,366 | 258,398 |
| Holds refused at a limit, as the model expected | 1,648 | 1,738 |
| Transfers accepted under an ID that another sender had used | 9,089 | 8,888 |
| Entries of banks' feeds compared | 3,353,259 | 3,350,249 |
| Payments resent by a new client; resent with another amount | 675; 177 | 597; 186 |
| Longest wait for a call at a responsive replica | 4.0 s | 4.0 s |
| Longest pause in answers to writes | 3.1 s | 6.3 s, with the recovery |
| Disks that passed `mendlog verify` | 6 | 6 |

`bench` had a deadline of 40 s in the first run, and 90 s in the second to allow for the recovery. Its longest waits were 6.4 s and 11.4 s.

**The witness can understate a pause.** In the first run the replicas' logs show no primary for 2.8 s around the partition of three
against three, yet the witness listed only 1.4 s, for holds. It ends a pause at any first answer. Most likely those were answers to
retries of requests that had committed earlier, but the record was not kept to confirm it. Every answer agreed with the final log.

## The promises, and what checked each

| Promise | Checked by | Result |
|---|---|---|
| Durable, ordered, once, convergent | The witness's verdicts of those names, and Porcupine | Held |
| Verified, wary | The same verdicts, under the disk faults above | Held |
| Outcomes follow the rules, with each bank's own IDs and limits on holds | The witness's model | Held |
| Holds expire on time | The witness, with all clocks right | Held |
| A call ends within 5 s, with a listed code | The witness; the time only for the operator's calls | Held |
| Any four keep serving | The list of pauses. The witness was given no list of faults, so its own verdict says nothing | No pause reached its limit of 10 s |
| A bank's feed has exactly its entries, and hides others' client IDs | The added check, and `bench` | Held |
| A bank's look-ups show only what it may see | The witness | Held |
| A resent payment gets its first outcome, and pays once | The added check, with the payee's final balance | Held |
| A formatted disk counts as empty | The verdicts, and its log | It rebuilt from its peers |
| A foreign or forked disk never answers, and its log is not overwritten | The verdicts, its status, and hashes of its files | It exited with an error within 3 s. The foreign disk was unchanged. The forked one's log was unchanged, but other files were written |
| `recover` keeps every acknowledged entry when its report says so | The verdicts, over a record that spans the recovery | Held. The report was "proven, if no disk is old" |

## Not covered

- **Whether the log's writes are flushed.** These power cuts drop unflushed buffered writes, but keep direct ones, and never
  tear a 4 KiB block. The log is written directly on both kinds of I/O, so a missing flush could pass here.
- The peak of 150,000 a second, 40 million accounts, and long runs. The largest ledger had about 500,000 accounts.
- Wrong clocks, full or slow disks, lost or reordered packets, several old disks at once, and an entry with no intact copy.
- `recover` with io_uring, without a proof, or interrupted. Faults during a founding.
- Fairness and latency under overload, the exact rate limits, the limits on connections and memory, and attacks.
- The time that a fail-over takes. Only pauses of over a second were listed.
- Banks' statements and balances, the Python client, and changes of certificates.
- `witness tamper` was not run on these records.
