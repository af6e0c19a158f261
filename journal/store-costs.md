# What a store is asked for

The goals were two downloads for each byte that is uploaded, with the scrub apart and sized in the settings, and three requests a second when idle. All figures are counts in the simulator, for six replicas and one store.

| | Before | Now | Goal |
|---|--:|--:|--:|
| Requests a second, idle | 30 | 2.5 | 3 |
| Downloads for each byte, without the scrub | 3.1 | **3.1** | 2 |
| The scrub | 24 MB a second or more | That, or `--archive-scrub-rate` | A setting |

## Requests

Every 3 s each replica made five requests for a probe, two for an audit and three for the anchor. Surveys made the other ten a second, by listing a small archive again and again.

| Option | Why, or why not |
|---|---|
| Probe more rarely | A restore's roll call waits five seconds, and older releases would not wait longer |
| Fold the requests into one listing | Some are gets because listings can lag. Six replicas would still make two a second, with nothing left for the rest |
| One replica probes, always | Under load the uploads dwarf the probes, and a replaced cluster must stop promptly |
| **One replica probes while the ledger is idle** | Chosen. A new entry, or any change in who is fit, makes all that was put off due at once |

A first version put audits off for as long as probes. That broke the promise to list the log again once a minute, which an existing test caught.

What an idle ledger gives up: a fault that only a resting replica would see, such as its own bare mount point, shows after up to 90 s. So does a fence in a store's anchor, if the plan was interrupted before it wrote `superseded`.
A large archive is still surveyed at a listing a second from each replica, so it misses the goal. Slowing that would find an expiry rule later.

## Downloads: the goal is not met

The three downloads answer three questions.

| Download | By | Shows |
|---|---|---|
| Just after the put | The uploader | That a restore can use this object now |
| When the epoch has ended | Another replica | That the bytes are in the store, and not only in a cache on the uploader's path. The ID window and the old checkpoints go on that word |
| Just before pruning | One replica | That nothing was lost in the day between |

| Option | Why not |
|---|---|
| List, and do not download, before pruning | It deletes the last local copies of an object that has rotted |
| Trust the put's checksum in place of the first | A directory has none, and a store that garbles a put would stop any restore for an epoch |
| Let the last download be the second reader's | For a day, only the uploader would have seen history that the log calls archived |
| Let another replica make the first download | **The way to two with no loss.** The uploader would need that replica's word before it counts an object, which adds a message and a gossip period to the lag. An epoch would need a record of who uploaded which object, so that one reader is enough. That changes both formats, and was not built |

The first three check less, so none was taken. `each_byte_is_downloaded_at_most_three_times_before_it_is_pruned` holds the present figure.

## A refill's round trips

Key tables added an object to each segment, and the refill of an emptied store then took 232 round trips against a test's limit of 230. The limit had been raised to 250.
Each table cost a listing, a put and a get. An upload now lists all of an epoch's tables at once, and puts those that are absent without asking again. The limit is 230 again.

## A copy just after the first store is added

A tester had once seen a copy serve, with no founding files, when its cluster was stopped just after it got an archive. Stopping the cluster at eight moments, after each kind of restart, showed why.
A start of the whole cluster writes the anchors before it serves, so it leaves no gap. A rolling restart founds them about half a second after its last replica is back, and nothing is uploaded or logged before that.
Until then the cluster is one with no archive, whose copies are [a stated limit](../docs/limitations.md). Closing the gap would make a running cluster wait for a store.
`without_machine_ids_a_copy_is_stopped_from_the_moment_that_the_first_store_is_in_use` holds the boundary.
