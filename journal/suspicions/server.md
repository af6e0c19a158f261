# Suspicions about the server, its operation and its tests

The reviews of the level 2 release listed these without showing them.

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

`assert_no_last_resort` is the one check. The simulator's tests of E1 to E4, E8 to E12, E14, E15, E21 and E23 apply it to every status five times a second, through
`Cluster::forbid_last_resorts`. Those of E6, E16 to E18 and E20 apply it to real replicas. E7's test asserts that `accept-loss` is advised, since nothing else
helps. A stalled disk (E13) is one of E14's tests. The tests of E22 and of E24 to E31 bring no replica into trouble.
