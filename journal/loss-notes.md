# Consent to a loss names its blocks

## The problem

`accept-loss --epochs N` logged a count that held for ever. If every store later lost other entries of those epochs, the replicas logged them as given up and went on paying, although nobody had seen that loss.
[M7](bugs/M7.md) fixed this only for the proof of a drop. The command line had to stay, and it is documented to cover all that `archive verify` reports, which is more than the replicas may have found.

## The options

| Option | Why not, or at what cost |
|---|---|
| Log the hash of the block in the status | The status shows one block. An emptied store would need one command for each part of the log |
| Let the command list the stores | It has no `--archive`, and the API's control has only a count |
| Let the primary log each missing range | Sound, but it needs a control, a leaf, three clients, and a set in every manifest that has no bound |
| Let consent expire | The first loss would stop writes again at each scrub |
| **Notes in the stores, written by one pass after the consent** | Chosen. No entry, message or checkpoint changes. A lost note asks again, and a note without a logged consent counts for nothing |

None of the others was built, so there are no numbers for them.

## What the first sketch got wrong

- It kept consent open until a store said that the pass had ended. Losing that mark would have opened it again, which is the very fault. The pass now lives only in memory.
- A restart replays the entry, and a paused replica applies it late. Either would name later losses. So only a replica that is up to date acts on it, and only within a minute of the entry's time.
- Ledgers with an earlier consent have no notes, and would have stopped at the upgrade. The count therefore decides below level 5, and the raise starts a pass.
- Downloading N epochs can take months, and all that time consent would be open. The pass lists an epoch, and downloads it only if the listing has a gap, or it is the last epoch or the one that was shown.

## What it costs, and what is left

- A block that is lost between the consent and that pass is covered too. A store that is down prolongs that time. That was [fixed later](bugs/K205.md).
- An object that is damaged but listed, in an epoch that was not shown, stops writes again when it is found. So does a restart of every replica during the pass.
- Whoever can write to a store can forge a note, for epochs that the operator has already named.
- Where an epoch's index is lost too, the log is followed by parent hashes, which end at the newest gap. A second loss between two accepted gaps is then not seen.
- Payments do no more work. A step that lacks a block makes one listing and a few reads more in each store.

The tests are in `crates/sim/tests/cluster/archive/consent.rs`. The test of M7 lost its block after the consent, which now halts the cluster before the drop's proof begins, so it loses the block first.

## The details at level 6

[The design pages](../docs/design/README.md) have the main rules. These are the exact thresholds and corner cases, as of 10 January 2027.

### Repair, and loss

A block that is damaged on the local disk is asked of the peers, then of the buckets, and then spliced. The repair waits for a
healthy bucket for half a second at most, and for a failing one not at all. A late answer is still used.
If a bucket lacks a log block, its last block before that one can still be the place where splicing starts. Its damaged copy of the block is spliced
with the disks'. A pruned block that both buckets have damaged is spliced from those two.

**An outage is not a loss.** A bucket says "no" only if it lacks the block while its identity can be read. A timeout or a refused key
is no answer. Nor is a status 200 with the wrong body: a listing must be a whole `ListBucketResult` that is the last page or has a token.

**An unreadable object is neither.** If a get fails four times while another object is read in between, that object is *unreadable* (`crates/archive/src/unreadable.rs`).
Only failures that damage can cause count, such as a status 500 or an answer that breaks off (`crates/server/src/archive/failure.rs`). Throttling, a gateway's error and a failed connection are outages,
even under one prefix. The offline commands retry the first unreadable object for 30 s.
Reads try the objects that overlap it and the other bucket, and passes overwrite it. If no copy can be read, the scrub sets that step aside and goes on, and the bucket is incomplete until a retry succeeds.

| No replica in reach has the block, and | Then |
|---|---|
| It is an entry, and some bucket has not answered | Writes go on. Whatever needs the entry waits, and the status says why |
| It is an entry, and every bucket says no | Writes get `DATA_LOSS` until a copy turns up. If its epoch is archived, the operator may log `AcceptArchiveLoss`, and the floor then rises past it |
| It is in a table above the floor | It is recomputed. If that needs pruned history, it waits for the archive, and the status says so. Payments wait too if they need the table. A replica that cannot load its state waits only 10 s if one bucket has the history |
| It is a pruned entry, and every bucket has said no six times | Writes get `DATA_LOSS` until a copy turns up, or the operator logs `AcceptArchiveLoss` |
| It is in a pruned table, and the epoch's log is still there | It is reported. One backup recomputes it on a scratch disk, and so does `mendlog archive repair`. A backup with no memory for two state machines closes its own meanwhile, if a majority serves without it. Writes go on, and reads that need it fail until then. A pass follows that part of the log by its parent hashes instead |

**Consent covers named blocks.** A replica that is up to date when `AcceptArchiveLoss` is logged makes one pass over its epochs, newest first, and writes the index and hash of each missing log block in a *loss note*.
Until that pass has left an epoch, any loss there is excused. Afterwards only noted blocks are, and only in epochs that the log's consent counts. Passes copy notes to a bucket that lacks them.
A replayed entry, or one that is applied over a minute late, starts no pass. Below level 5 the count alone decides, and the raise to level 5 starts a pass.

A replica that cannot find a pruned block says so in its gossip. The others then check that block too. One that has kept the epoch puts
it back. A replica declares the loss only if a majority uses the very same buckets, and no peer is content with another. It keeps the block's index in its
superblock until the block is found or the loss is accepted. Writes halt while more replicas declare a loss than can use all their buckets and miss nothing.
So one replica with a bare mount point stops nothing. If none of those who declare it can use all their buckets, they must also be half of the replicas in reach.

A bucket that only refuses writes is still read.
