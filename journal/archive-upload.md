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

## The details at level 6

[The design pages](../docs/design/README.md) have the main rules. These are the exact thresholds and corner cases, as of 10 January 2027.

### Whose bucket it is

Each replica probes each bucket every 3 s. It reads the identity object, and lists the incarnations and the new epoch markers.

| The probe finds | The replica |
|---|---|
| No identity | Writes one, but only once it is caught up, so that a disk of another ledger cannot claim the bucket. While half the replicas are fit to upload to a bucket in that place, it writes nothing, and reports its own as `unshared` |
| An ID that fewer replicas gossip than gossip another in that place | Reports the bucket as `unshared` after 6 s, and deletes nothing |
| The ID of the replica's other bucket | Writes an object to one and looks for it in the other, since a copy has the same ID too. If it is there, reports the second as `duplicate`, and deletes nothing |
| Another ledger's identity, or another ledger's keys with no identity | Reports the bucket as `foreign`, and writes nothing |
| An identity with a new random ID | Forgets what it knew, and lists the bucket again. If the bucket now holds less, it logs `ArchiveStoreEmptied`, and fills the bucket again. If it still has epoch markers, it is incomplete until a sweep has found their history |
| No keys of its own incarnation, as after `mendlog recover` | Inherits the history up to the newest earlier epoch marker that is one of its own base checkpoints |
| A `superseded` marker for its incarnation | Stops, because the ledger has been restored elsewhere |

After a minute with no entry and no trouble, the ledger is *idle*. The log's uploader then still probes every 3 s. The other probes and the reads of the stores' anchors come every 90 s,
audits come once a minute, and a replica's surveys take at least three hours for a round. A new entry ends that at once. So does any change in which replicas are fit to upload, as when the uploader stops, fails or waits a second for a probe.
<br>`crates/replica/src/archive/idle.rs`.

### The log

Replicas gossip how far each bucket's log goes, and whether they are fit to upload to it. The fit backups are ranked by number,
with the primary last. The first uploads what has been committed for 400 ms, or a whole part as soon as there is
one, with up to six objects in flight. Each is put only once the store has taken the one before, so that neither a full store nor a power cut leaves a hole. Only the read-backs overlap. It reads each object back before it counts it, because a restore stops at the first bad block.

That carries 4 MiB in the time of a put, which is half a million entries a second if puts take 150 ms. So the puts overlap too while the log outruns them: three in a row have succeeded, and during each the log grew by three quarters of a part.
If one then fails, or the uploader dies, there can be a hole among the last six objects until it is uploaded again. The status, and so any wait for the archive, counts only what precedes the hole.
A restore meanwhile keeps all that precedes it, and lists what follows as given up. A failed put ends the overlap until three later ones have been outrun.

If the log's end stops advancing, each later rank steps in after another 300 ms. A replica that dies drops out of the gossip, and
one whose upload is overdue says that it is unfit, so usually the order itself changes first. With three uploaders in a row cut off
from the bucket, the archive stays within 2 s of the log. The 300 ms grows with a replica's own upload times, or else a bucket that
is slow for everyone would be sent each block six times.

Catching up, after an outage or on a ledger that had no archive, is the same work, paced to leave the disk to payments.

Gossip only decides who uploads. Every 3 s each replica *audits* the bucket: it lists the new log objects, and counts only those whose keys have the hashes of
its own blocks. Once a minute it goes back to the last epoch marker. A hole is uploaded again, and shows as lag until then. An upload counts only if the
bucket still has the same ID. Two buckets with one ID, as when one began as a copy, are told apart by their places in `--archive`.

An object that differs from the committed log, or goes beyond every replica's, is read, to rule out a stray key. The bucket is then `forked`.
If it differs, the replica also leaves a `-forked` object, so that a restore starts from before the fork and sees both logs.
The bucket is then compared with the log again, and the cluster halts. A cold start uploads nothing until it has been cleared to serve.

### Epochs

1. **Upload.** When an epoch has ended and its log is in the bucket, one replica uploads the epoch's tables and its base checkpoint,
   and then writes an *epoch marker*. An epoch marker says that this checkpoint and all the history before it are in this bucket.
2. **Read back.** Two replicas each download all that the epoch marker adds, check it against the hashes in their own checkpoints, and write
   a statement beside the epoch marker. So each block is checked by a replica that did not upload it. One reader is normally the log's uploader, which only lists
   the log blocks that it read back as it uploaded them. With step 4, that makes three downloads of each block, or four if its uploader has restarted or is not a reader.
3. **Log it.** When some replica sees such an epoch marker in all its buckets, the primary logs `Archived`. Applying that only sets a number,
   which later manifests hold.
4. **Delete.** Each replica deletes only what the log calls archived and what it sees verified in all of its own buckets.
   Just before, one of them downloads the epoch from each bucket once more, and uploads whatever is lacking.
   pruning.md has the rules, and how deleted history is read.

A replica starts an upload or a read-back when too few others say that they are making progress on it, after a wait that depends on its
rank. An epoch marker whose hash differs from the replica's own base checkpoint counts for nothing,
and so does one beyond every peer's checkpoint. Neither a marker nor a statement is written if the bucket's ID has changed since the pass began.

Not every base checkpoint is uploaded. One is skipped if its files cannot be had, as when the archive was added later, or if the
bucket is more than four epochs behind. Its history is then covered by the next epoch marker, and a restore to that time replays from an earlier
one. An epoch's merged index run is made after the epoch has ended, and is archived with the first epoch marker that lists it.

### The real stores

| | |
|---|---|
| S3 | `object_store` signs and parses, over the hyper and rustls that the server already has. An error response is cut down to its status and code, since a 403 quotes the access key. Only `NoSuchKey` means that an object is absent |
| A directory | A put flushes a temporary file, renames it without replacing, and flushes the directories. A root that has vanished is an outage, and is not made again |

Each call has a timeout of 10 s, and more for large objects, and is not retried. Each store has its own thread, at a lower priority
than the rest of the replica, and nothing waits for it at a start or a shutdown.
<br>`server/src/archive/`.
