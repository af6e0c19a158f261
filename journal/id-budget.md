# One budget for the IDs that are kept for good

**The problem.** Each bank could keep a million undated IDs, so one large bank was refused while the ledger had room for hundreds of times as many. The limit began to apply only at the first
archived epoch ([Z5](bugs/Z5.md)), knew nothing of the machine ([K64](bugs/K64.md)), and gave no idea of when it would be reached. And each time the number of forgotten epochs doubled, checkpoints
waited for a merge of all kept IDs. **The figures are calculated.**

## The budget

The planned machine has 32 GiB, of which a full window of random IDs and 40 million accounts take 19. A kept ID takes 2.5 bytes, and a merge can hold it twice. So 2 billion take at most 10 GB, and leave 3.5 GB
for the reserves. Those work as the reserves of holds do. Each is a million, the old limit, so no bank has less room than it had. A bank's own limit stays, but is off until it is set.

| When a request does not fit | Against it |
|---|---|
| Let it pass the limit, as level 5 does | An import of 200 lines passes a limit of 100 |
| Admit its transfers until the room is used | Which are duplicates is known only as the IDs are claimed, and which to claim depends on which are refused |
| **Refuse all its undated transfers** | The last few thousand IDs can be used only by smaller requests |

The forecast's two samples are in the ledger, because a rate that is kept in memory is lost at each restart. One mean over a day or two would hide a new sender after a quiet year, so the newer sample gives a second rate, and the worse one counts.

## The machine

An outcome cannot depend on a machine's size. The window's own guard was no help: it never goes below 10 billion entries, and it refuses all of a bank's payments. Checking `limits set` would miss a small machine with the
default budget. So the primary rejects a request with undated IDs before logging it, once its own memory or disk has no room for them. Replicas are assumed to be alike.

## Merges

Level 5 kept one run for each bit of the number of forgotten epochs, so the checkpoint after epoch 64 had to list one run of all 64.

| Option | Against it |
|---|---|
| List whichever runs are ready | Replicas' checkpoints would differ, and repair relies on their being equal |
| Have the primary log each merge when it has finished | A slower replica still waits, and it is one more kind of entry |
| Never merge beyond some size | A probe reads 2 bytes more for each run, and a year has 6,500 epochs |
| **List a merged run only when as many more epochs have left the window as it covers** | Up to two runs of each size instead of one, and a merge's inputs stay on the disk until then |

That gives each merge the time for each key that a compaction has, and merges of different sizes run side by side. A checkpoint can still wait if a disk cannot keep that pace, or if the horizon jumps by many epochs, and the new alert shows that.
Runs that were merged before the raise cannot be split, so the ledger records its horizon at the raise. Level 5 lists the same runs as before, but now builds each from its halves, which takes up to twice as long.
