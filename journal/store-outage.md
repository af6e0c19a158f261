# Paying through an outage of one store

## The problem

Nothing is pruned while a store is down. At 231,000 entries a second a day of history does not fit on 2 TB, so a replica pruned for room, and kept about 100 GB free. One store's outage then stopped writes within the hour. The goal is ten hours, with no operator.

## How many copies pruning needs

**Two: one in each store, each read back by two replicas, and each downloaded again just before the deletion.** That has not changed. Only an operator can lower it to one, with `--prune-with-one-store` or by dropping a store.

| Option | Why, or why not |
|---|---|
| Prune what the remaining store has verified | One copy, with nobody's consent |
| During an outage, prune what both had verified before it | It keeps more history on the disk in good times. But a store that is down may have been destroyed, and then the disks have the only second copy. After a restart, nothing but the log's word would vouch for it |
| Stop writes later, by a larger fixed margin | No one size suits 8 GB and 8 TB |
| **Prune earlier, while both stores answer, to keep room for ten hours** | Chosen. It changes only when an epoch is pruned, and none of the conditions |

The room is twice the log of the past week's busiest ten hours, and of one more epoch. The last ten hours would not do, since an outage can begin after a quiet night. A ledger that is younger than ten hours counts all its log.

The price is less history on a tight disk: about nine hours in place of nineteen at the target, by calculation. Reads of the rest go to the archive. `--outage-room 0s` gives the old rule.
A disk that cannot hold a checkpoint and ten hours prunes all that it may, and buys what time it can. Nothing warns of that yet.

Counting what grows in an outage also showed [S281](bugs/S281.md): every base checkpoint stayed on the disk.

## Measured

One replica had a volume of 1,000 MB, two directories as stores, the small geometry and a reserve of 64 MiB. One store was taken away after 16 million entries. Each row is one run of a development build, and counts bytes, not time.

| `--outage-room` | Used before | Used when writes stopped | Growth | Entries meanwhile |
|---|--:|--:|--:|--:|
| 0s | 767 MB | 939 MB | 17% of the volume | 3.1 million |
| 10h | 172 MB | 944 MB | 77% | 12.3 million |

The goal was half the volume. No epoch was pruned during either outage, and both runs paid again by themselves once the store was back.
**Not measured:** six replicas, volumes of 8 GB, and payments' p99 while the store catches up.
