# Members, outside the core

[The protocol](seats.md) changes who has a seat. Links, clients, receipts and the tools for stopped disks all assumed six fixed numbers.

## Where a member's address comes from

| Option | Why not, or why |
|---|---|
| Only the log | A staging copy would dial the real cluster. An empty disk would know nobody |
| The dialer says its own address in the hello | A real member would then answer a copy, and complete the handshake that keeps copies out |
| **The settings, then the log, then a cache of the log's beside the founding file** | A copy's settings win. The cache lets an empty disk rejoin after every member in its `--peers` has left |

Any valid certificate is heard, since the listener's roster may be the stale one. Refusing removed members at the link was the first plan, but they would then never learn to stop.

## Clients

Clients could learn addresses from the status. A copy of the cluster would then hand its test clients the real cluster's addresses, and a bank's firewall would block new ones anyway.
None of the three clients looks for the primary or counts replicas, so a list with the old and the new machines already works. No client changed. Only the Rust one was run through a move.

## Checking a new key from the old ones

| Option | Why not, or why |
|---|---|
| Each member signs the new list | A new message, format and verifier in three languages |
| Store endorsements in the log | A bank could fetch them at any time, but it takes four more entries for each key, and a round among the members |
| **Log the key, and use that entry's receipt** | About 15 lines in each client. The cost is that the operator must keep the files, since signatures are not stored |

An unrestricted control would have let a stolen operator's certificate add four keys, so the ledger takes one key for each seated successor.
`receipt keys` used to match a key's name to its certificate. A successor's certificate names no seat, so a majority must now confirm that.

## Stopped disks

A lost site's disks still think that they are replicas 4 and 5. A restore would have counted them as stopped replicas while their successors ran. So each disk's seat comes from the
latest roster among the disks of its incarnation. A recovery keeps the roster, because the machines keep their certificates.

A wrong guess: `Restored` first cleared the addresses unless it was marked as a recovery. A recovery logs the same unmarked entry, so a standby added afterwards could not reach the successors.
The test on real processes also found that a blank standby could never join a restored cluster, since it kept a roster of incarnation 0.

## The command

`member add` takes the number instead of printing one, so that running it twice adds one member, and the certificate can be made first. `replace` asks all addresses at once and takes the first useful answer,
since waiting for a lost site's status would use up the five seconds. It retries a refusal for two seconds: just after a failure, the primary can take one dead leaver for a serving one.

## Under load

`benchmarks/members.py` has the three scenarios, with TLS and an archive, and `mendlog bench` checks their balances and feeds. **None has been timed at 150,000 transfers a second, or on an idle machine.**
These are single quick profiles on a shared machine, with the data in memory. No payment failed in any, and no answer was wrong.

| Scenario | Build and rate | Result |
|---|---|---|
| `move-all` | Release, 100,000 a second, a million accounts, all twelve members and the load on 20 cores | 6.1 s for all six. The longest pause was 22 ms, the longest wait 346 ms, and the fewest whole copies in any sample 6. The p99 was 67 to 194 ms before the move, up to 241 ms in it, and mostly under 50 ms with six processes left |
| `lost-site` | Test build, 2,000 a second, load average 89 | Both seated in 4.3 s. The longest pause was 197 ms |
| `reads` | The same | It ran, but the two runs without reads had p99s of 561 and 70 ms, so it shows nothing |

A successor reloads its state when it takes its seat, and a leaver when it retires. That has not been measured on a large ledger.
