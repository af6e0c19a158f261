# Suspicions about the server, its operation and its tests

The reviews of the level 2 release listed these without showing them.

## The server

| Suspicion | Result |
|---|---|
| Tokio's `spawn_blocking` panics if it cannot start its first thread | Fixed for peers and stores with [E22](../bugs/E22.md). Still true of the main runtime: [E58](../bugs/E58.md), fixed |
| `ulimit -f` kills a replica | True: [E56](../bugs/E56.md), fixed |
| A panic with a full pipe as standard error leaves the process running | True: [E57](../bugs/E57.md), fixed |
| A read of one TLS file that hangs stops every revocation and expiry | True: [E55](../bugs/E55.md), fixed |
| A `repair-…` file of 1 TiB holds up a start | True: [E59](../bugs/E59.md), fixed |
| The year 100,000, or a time before 1970, aborts a replica | Not changed, and not run again. It needs a faked clock: Linux refuses to set one before 1970 or after 2232, and the review ran at both of those |

## Operations

| Suspicion | Result |
|---|---|
| `RequiresMountsFor` on a store keeps every replica from starting | True by systemd's documents, and not run. The page is corrected: [E60](../bugs/E60.md) |
| An unreadable `ca=` file, or a store's thread that cannot start, exits with 2 | True: [E60](../bugs/E60.md), fixed |
| `scrub` can exit with 0 during a rebuild | True: [E61](../bugs/E61.md), fixed |
| A replica on standby reports 0 bytes free | True: [E62](../bugs/E62.md), fixed |

## Tests that might fail now and then

| Suspicion | Result |
|---|---|
| A resent write shifts positions in `permissions.rs`, and in Python's test of a feed's progress | Fixed earlier: they ignore placeholders, or use one replica and `curl`, which does not resend |
| A view change breaks `local.rs`, the probe of `/readyz` or the console's test | Fixed earlier: the first two run with a timeout of seconds, and the third waits for a primary |
| The `cli` tests have 12,091 files open | True, and not changed. The attacks' tests alone reach about 9,900 on 32 threads. They raise the soft limit, and need a hard limit of about 16,000 with that many cores |
| `with_three_sound_disks_as_well_as_s3_nothing_is_lost` outlasts its payers' 60 s | Not shown. It passed beside eleven other tests on two cores that were shared with a load of over 100, and took 72 s in all |
| `an_import_that_is_killed_with_the_primary_is_finished_by_running_it_again` misses its moment | Fixed earlier: a proxy lets the import send only a megabyte for each look at the balance |
| A new release of a stub fails `mypy` | It and its stubs were pinned earlier. Its own dependencies and the client's, whose types it reads, are now pinned too, in `clients/python/test-constraints.txt` |
| The `cli` tests of the ID window time out under load | They had one limit of 60 s for up to 35 requests of 10,000 transfers, about 5 s of processor time. On two shared cores each test took 59 to 73 s. That limit stands, since a limit for each request would be looser. It is no hang: the window moves with no further write, even if the archive gets everything late |

## Advice to recover, restore or accept a loss

Each can give up payments. No alert and no error that a bank gets names any of them. These places do:

| Where | When it appears |
|---|---|
| The status: `mendlog recover` | There is no view, every replica is running, and some disk has lost its state or part of its log. It used to appear whenever there was no view ([E63](../bugs/E63.md)) |
| The status: `accept-loss`, for an entry on the disks | No replica in reach and no store has it, and its epoch is archived. The line says first to start a replica that has it, or put the bytes back |
| The status: `accept-loss`, for a pruned entry | A majority uses the same stores, and the loss halts writes. The line says first to check the stores, start any replica that is down, and put the objects back |
| `mendlog start`: `mendlog restore` | The store holds another ledger, and the peers have confirmed this disk. It is offered only as the way to get that other ledger |
| `mendlog dev`: `mendlog restore` | The directories of all its replicas are gone |
| `mendlog restore`: `mendlog recover` | A restore is repeated on a directory that may have run, and only "if no view then forms" |

`assert_no_last_resort` is the one check. The simulator's tests of E1 to E5, E8 to E15, E19, E21 and E23 apply it to every status five times a second, through
`Cluster::forbid_last_resorts`. Those of E6, E16 to E18, E20, E22, E28, E30 and E31 apply it to real replicas. E7's test asserts that `accept-loss` is advised, since nothing else
helps. E24 to E27 and E29 are faults within a client, which no replica's status could show.
