# Judging the archive's stores

## The problem

Two reviews of bd276b04, made by models, showed that the archive believed the wrong things about its stores (G8 of issue 36, and J3 of issue 45).
An error with status 200 was an empty listing. One unreadable object was an outage. A store that had lost pruned history was "current" ([F11](bugs/F11.md)),
and the other store could then be dropped by editing the settings. Nothing recorded which stores a ledger has.

## Where the set of stores lives

| Option | Why not |
|---|---|
| A note on each disk | Already there for `recover`. It follows the settings, so it cannot contradict them |
| An object in each store | The store that is left out cannot speak, and an expiry rule deletes the object |
| **The log, and each manifest** | Chosen. Offline tools read it without loading the ledger |

A `Control` is `Copy` and shares an enum with `Transfer`, so a long URL would enlarge every payment in memory. A name is therefore at most 100 bytes, and a longer URL is cut and ends in a hash.
A test asserts that `Operation` is still the size of `Transfer`.

Neither the ID nor the name identifies a store: a copy has its original's ID, an emptied store gets a new one, and sites may use different URLs. Records are paired by both, then by ID, then by name.

## Finding lost history

| Option | Cost for a year's archive (6,500 epochs, 290 TB), by calculation |
|---|---|
| The scrub, as before | 145 days for a round |
| Read everything back after any finding, which is what a changed ID used to cause | Weeks, by each replica, with no pruning meanwhile. The disks last two days |
| A pass that lists one part at a time | 40 million listings |
| **List a thousand keys at a time, and download only epochs with a gap** | About 180,000 listings: 8 hours at one a second from each of six replicas |

The last replaced the in-memory doubt and the watched marker of F11's first fix. Both of F11's expected failures now pass unchanged.
A loss is still unknown until a survey reaches it. That takes seconds for an expiry rule or a mass deletion, and hours for one object in a large archive. The drop does not rely on surveys.

Wrong guesses, each caught by an existing test:

- Mending at first ended by rewriting the epoch's marker, as the scrub does. In an emptied store that hid the missing marker from the probes, so the read-back statements were never rewritten.
- A survey at first did not check the bucket's ID. It began to mend an emptied bucket before a probe had claimed it, and the refill took 390 round trips against a limit of 300.
- Surveys at first shared the passes' cache, and so kept old epoch tables in memory.

## Dropping

| Option | Why not |
|---|---|
| The command runs `archive verify`, and then logs the drop | It needs the stores' keys and a terminal that lasts weeks, cannot mend, and the API could skip it |
| The primary refuses `DropStore` until it has a proof in memory | Each change of primary loses the work |
| **`DropStore` is a request, and the primary logs its progress** | Chosen |

At first a store that was missing from the settings stopped pruning until the drop had ended. With a dead store the disks would fill long before that, so pruning resumes once the drop has been asked for.
At first the last store could never be dropped. That broke running a restored ledger without an archive, so it may now go if no replica has pruned anything.
A new store is recorded only when no peer in reach lacks it. Otherwise the replicas that had yet to be restarted would warn, and `status --wait` would hold up the restart that adds it.

## Unreadable objects

Error codes cannot tell a bad object from a bad store: MinIO and Amazon use 500 and 503 for both. So the test is behavioural, and in the deterministic crate: fail, read another object, fail again.
A flaky store can pass that test by chance, which costs one needless upload. The audit of the log still treats an unreadable object that may be another log's as no answer.

A pass retried a failed step for ever and started no other. With one store, one bad object would thus have ended all scrubbing. Such steps are now set aside, up to 64.

## One store is enough to prune

True, and now it needs `--prune-with-one-store`. Refusing to start was simpler, but would stop an upgrade half way. `--insecure` implies the flag, since `mendlog dev` has one store.

## Downloads

Each byte was downloaded eight times: once after its upload, by two readers, and by all six replicas before pruning. Now one replica makes the last download and the others list the objects.
A message carries that news, not a statement in the store, because a statement has no trustworthy age.
At first the news named the store only by its ID, which checked less than before ([G24](bugs/G24.md)).

| The review's script, one run each, debug build | Bytes downloaded for each byte stored |
|---|--:|
| With surveys, before this change | 8.3 |
| One download before pruning | 5.7, and 6.1 in a second run |
| And both changes below | 3.6 |

The guess that sharing alone would give 3.6 was wrong. Counting by time showed about 2.0 from the scrub: each replica downloaded an epoch a minute after it started, whatever `--scrub-period` said.
That delay now grows with a period of over a day. The default is unchanged, so this gains only an operator who has slowed the scrub, as the script does.
Listings made another 0.6, since the check of the log's first object asked for a thousand keys. It now lists one directory.

The aim was three. Getting there means giving up the read after each upload, which protects a restore of the last 80 minutes, or the second reader, on whom
forgetting IDs relies. Both would check less, so both stayed at first.

### From four to three

That reasoning missed that the uploader can be one of the two readers. The rule is that two different replicas have each downloaded a block and checked it by hash before its epoch is `Archived`,
and the uploader has already done so once.

| Option | Downloads of the log | Why not |
|---|--:|---|
| No read after the upload | 3 | A garbled object would stop a restore for up to 80 minutes |
| One reader, and the recheck as the second | 3 | That reader may be the uploader, reading its own cache, and nobody else looks for a day |
| One backup never uploads, reads all, and tells the second reader to skip the log | 3 | A new message, a twin object, and readers that run one after the other |
| **One backup uploads, remembers what it read back, and is a reader** | 3 | Chosen. No message and no stored state |

So uploads of the log no longer rotate every 15 s. The uploader's peak load is lower than before, since its read-back is now mostly listings. Uploads of tables and rechecks still rotate, so every backup's key is still used.
A replica that has restarted remembers nothing and downloads everything, and so does a cluster of one. What is given up is a second look at the log, by the uploader, at the moment when the other reader looks.

The review's script, which also counts listings and tables, gave 3.56 before and 3.03 with the uploader as a reader, in one run each. The scrub is extra, and is bounded by its own rate.

A count of each object's downloads in the simulator showed that a few still get a fourth. The first guess, that two replicas' rechecks overlap, was wrong: longer turns changed nothing.
After a replica prunes an epoch, `Pruner::would_prune` stays true until its next decision, so the next rechecker begins the following epoch and drops it under 0.1 s later.
That is much of a tiny epoch, and a negligible part of a standard one's 24 GiB, so it was left.

## The details at level 6

[The design pages](../docs/design/README.md) have the main rules. These are the exact thresholds and corner cases, as of 10 January 2027.

### Scrubbing

Uploading, reading back and scrubbing are one mechanism. A *pass* goes through the blocks between two base checkpoints, and uploads any
that the bucket lacks, from the local disk or else from the other bucket. Uploading goes by listings, and the other two download everything.

Each replica scrubs each bucket on its own, marker by marker and then the log after the last epoch marker, starting from a random place. Together
they read up to 24 MB a second from a bucket, which is 2 TB a day, or 100 bytes for each new entry if that is more. `--archive-scrub-rate` replaces both. They cover a smaller archive about once in a scrub period.
`mendlog scrub` also starts a round, at that rate, which includes the epoch markers that are still being read back. A block that a read could not find is checked at once.
Once that block is mended, its whole epoch is scrubbed next.

### Lost history

The scrub needs months for a year's archive, so each replica also *surveys* each bucket, one epoch at a time. A survey lists the epoch's log, its tables and those of its base checkpoint,
and also the log's first object, which an expiry rule takes first. A replica makes one such listing call a second, so six cover a year's archive about three times a day.
These routine surveys begin 3 s after a start.

An epoch with a gap is *mended* by a pass, at the rate of uploads. If that uploads anything, the bucket is `incomplete`, and the replica *sweeps* it: it surveys without a pause until
it has found every epoch in a row whole. Each replica takes the epochs in its own order, so they share the work.

From level 4, the primary logs that the store is incomplete, so no restart forgets it. It logs the opposite when its own sweep has ended and no peer reports one.
An incomplete bucket stops neither uploads nor pruning, since each epoch is checked in it before it is deleted.

### The set of stores

From level 4, the log holds each store's ID and its URL without credentials. A replica pairs its buckets with those records by ID.
A name alone pairs only a store that has not answered, or an emptied one that is in use. Any other new ID is a new store. It is named `URL#ID` while another record has its URL.

| When | The primary logs |
|---|---|
| A majority uses a new store, it has been compared with the log, the anchors name it, and no peer in reach was started without it | Its record |
| A store has a new ID, or is incomplete | That it is incomplete. The new ID is logged only when it is whole, so a half-filled store is never taken for the old one |
| The operator has logged `DropStore` | Its progress, after downloading each archived epoch from every store that stays. The next primary goes on from there. The count starts again if such a store is added or becomes incomplete |
| That proof has ended | That the store is dropped, and later, when no replica's settings name it, that it is forgotten |

Each entry names the revision of the set that it changes, so it cannot undo a command that was logged first. A `Restored` entry empties the set.
A block that no bucket has holds up the proof until every recorded store answers with its own ID, or the operator accepts the loss during this drop.
If no store stays, the drop fails once any epoch is archived, and until then none is. The ID window moves only while a store is in use.
