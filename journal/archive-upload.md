# Uploading to the archive without electing an uploader

## The problem

A cluster that loses every disk should lose at most two seconds of payments, and a replica may delete history only when the archive
is known to have it. The object store may be slow, down, or wrong, and none of that may delay a payment. The paper design had the
committed tail uploaded every second, epochs uploaded as sealed objects, and a read-back by "a replica other than the uploader".

## The log is uploaded once

| Option | Bytes put | Needs delete permission | Finding a block |
|---|---|---|---|
| Tail objects, and the same blocks again in aligned objects when the epoch ends | Twice the log | Yes, or the tails stay for ever | Computed |
| **Tail objects only** | Once | No | One listing, cached |

We chose the second. No object crosses a multiple of 1,024 blocks, so a block's directory follows from its address. The price is many
small objects on a quiet ledger: up to 2.5 a second, which a restore fetches in parallel. Blocks already hold their parents'
hashes, in tables as well as in the log, so an object needs no header, and a ranged get returns whole verifiable blocks.

A key without the hash would save the listing. But then a copy of the cluster, or a replica with bad memory, could take a key that
the right bytes need, and repair would have to overwrite as a matter of course.

## Turns by gossip, and progress in the bucket

A lease in the bucket or the log would name one uploader, and its failure would cost the length of the lease. Since all replicas have
the same bytes, a duplicate is only waste, so they rank one another by gossip and step in after a delay. In the simulator, with calls
of 10 ms, the tests hold the design to these figures:

| Case | Longest that a payment is missing from the archive | Bytes put, over the log's size |
|---|---|---|
| No fault | Under 0.6 s | Under 1.05 |
| The uploader crashes, pauses or hangs; or it and the next two hang | Under 2 s | |
| Every call takes 400 ms | | Under 2 |

Turns first went by block number. At 600,000 transfers a second that is a handover every few hundred milliseconds, each costing a
gossip period, so they go by the log's time instead.

"Other than the uploader" has no meaning when five backups have each uploaded some of an epoch. Recording the uploader in each key
would still need two readers for most epochs. So two different replicas read everything back, and each writes a statement in the
bucket. That doubles the download, and in return a restart forgets nothing, and each replica can check for itself before it deletes.

With the read-back of each log object by its uploader, the log is downloaded three times and the tables twice. We first read back only
an object's last block. That catches a lost put, but a garbled one would have stopped any restore until the epoch ended, up to
80 minutes later.

## On real processes

The outside audit ran with a directory as the archive and `--keep 0s`, on a machine that was busy with other work. Its guarantees held in all three.

| Workload | Geometry | Seals | Log put, over its size |
|---|---|---|---|
| `faults` | `tiny` | 37 | 1.01 |
| `payments` | `tiny` | 22 | 1.01 |
| `mixed` | `small` | 10, and 7 epochs deleted on every replica | 1.00 |

We could not show that the archive leaves latency at the peak within a tenth. With a million accounts and a load average of 48 to 65 on
32 cores, the median second's p99 was 365 and 197 ms with no archive, 103 and 195 ms with one, and 13 and 113 ms with a hung one. That is
noise, and `mixed` missed its own latency target too. Memory did not grow with the hung store: 330 to 368 MiB, against 375 to 415 with none.
In the simulator, a test holds payments to within a tenth of their usual time while the bucket hangs.

## What the tests found

- A bucket that lost its objects but kept its identity got its sealed epochs back, and not the log since. The replicas kept telling one
  another how far the log went, and reported no lag. They now list that log once a minute, and the scrub covers it.
- A pass kept one count of failures for three steps in flight, so another step's success wiped the evidence of a lost block, and
  giving up a step could drop the wrong one. Failed steps are now retried alone.
- A garbled first put of the identity left a bucket that nobody could claim. This one was found by reading, while adding that fault.
- A random run wrote an identity to another ledger's bucket, after garbled reads had made the real one look damaged. An object now
  counts as damaged only if four reads return the same bytes. A false 404 can still invite a create-only put, which changes nothing.
- After `mendlog recover`, the new incarnation uploaded the whole history again, and could prune nothing until it had. On a ledger of
  several years the disks would have filled first. It now inherits the newest earlier seal that is one of its own base checkpoints.
- A failed upload was forgotten only when the log's end next moved, so an idle cluster reported a healthy bucket as failing for ever.
- A cluster that has pruned its log, and loses every copy of an index run or of both checkpoints, must replay from the archive, and cannot serve during an
  outage. No design can, so the random runs end the outage in that case, and before they wait for disks to be whole if the archive
  may have the only copy of a block.

## Left out

- Splicing an entry from damaged copies in two buckets. It came later, with [B65](bugs/B65.md).
- Recomputing a pruned table that both buckets have lost. It is reported, and writes go on.

## A log that outruns its puts

[W103](bugs/W103.md) made puts serial, so that a store never has a hole. That carries 4 MiB for each put: 27 MB/s if puts take 150 ms, against a log of 57 at a million entries a second.
In a production run of 140 s the archive ended 124 s behind, where two seconds are promised. The lagging uploader also read the whole log back from its disk.

| Option | Why, or why not |
|---|---|
| Always overlap | W103 again, for ledgers that gain nothing by it |
| Larger objects | A block's directory follows from the size of a part, so every reader would need two sizes. A put of 16 MiB on one connection is also not four times as quick |
| A multipart upload for each object, completed in order | The completions are serial round trips too |
| Mark in its key an object that was put ahead of another, so that readers take a hole before it for the log's end | The right end state: it is exactly as strong as serial puts. It changes the restore's search and the checker, and was not built |
| **Overlap only while the log outruns the puts** | Chosen. A restore keeps all that precedes a hole, which is at least what serial puts would have stored. The price is a report of a hole, where serial puts would have shown only a lag |

A backlog after an outage does not count, since serial puts clear it unless the log itself is too fast. A failure resets the count that allows the overlap, and the puts that were in flight no longer raise it again.
The tests in `crates/sim/tests/cluster/archive/overlapping_puts.rs` refuse one put among overlapping ones. No replica's status ever counts an entry beyond the hole, a restore lists what follows it, and a restart fills it. They passed before that one change, so the hole was never passed over.
In the simulator, with a log of three objects for each put, the lag stays at 0.27 s. With an archive, the cache now grows to hold a second of the log, so the uploader reads nothing back.
