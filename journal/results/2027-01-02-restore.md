# Restoring from Ceph, 2 January 2027

These are runs of `benchmarks/restore.py` at 93f9acb. Six replicas, the load and a one-node Ceph 16.2.15 with its S3 gateway shared
a 32-core virtual machine, which was busy with other work: its load average was 39 to 66. The replicas' data and Ceph's objects
were in memory, and the network was loopback. So the figures show what the code adds, and not what a distant store would.

The load was 150,000 transfers a second in requests of 20, among 100,000 accounts, and the cluster took at least 148,400 in every
round. With `--geometry small` and `--keep 0s`, an epoch ended about every four seconds and was soon deleted from the disks.

In each round the load ran for eight to nine seconds. All six replicas were then killed at once, and restored to empty directories
by one command. Each round restored the previous round's restore, so the ledger grew by about 1.25 million entries a round. Beside
the load, a probe made 25 to 100 payments a second, and looked each one up afterwards. The loss is the time from the first
acknowledgement that is missing to the kill. Every list has all its rounds, in order.

| Restored from | Target | Loss (s) | Probes lost | `restore` took (s) | Then serving after (s) |
|---|---|---|---|---|---|
| The archive | 2 s | 0.25, 0.06, 0.41, 0.24, 0.12 | 46 of 1,817 | 1.0, 1.0, 1.7, 2.0, 2.0 | 0.9, 0.6, 1.3, 1.3, 1.3 |
| The archive, by a restore that was killed and run again | 2 s | 0.38, 0.41, 0.39 | 104 of 2,006 | 1.1, 1.1, 1.1 | 1.0, 0.4, 0.6 |
| The archive and three disks, chosen at random | None | None, and each plan proved it | 0 of 2,743 | 0.6, 0.8, 1.2, 1.4, 1.5 | 0.5, 0.5, 0.7, 1.5, 1.0 |

In every round the probes that were missing were exactly those after the position that the plan gave, and the others were at their
old positions. `mendlog archive verify --replay` then passed on all three ledgers: 6.1 million entries in 22 s, 3.7 million in 9 s, and
6.5 million in 26 s.

**An entry destroyed on all six disks.** After eight seconds of that load the replicas were killed, and one payment's bytes were
overwritten on every disk. They were serving 0.6 s after they were started. Under load again, a lookup of that payment
took 0.24 s, and after a scrub `mendlog verify` found all six disks sound. This was run once.

**Over TLS.** One round at 20,000 a second, through a TLS 1.2 proxy with a private CA, lost 0.28 s. Without `ca=`, the store was refused.

**Part of a disk.** Three disks cut down to their superblocks, manifests and last three log files gave the same plan as the whole disks.

## Not measured

Amazon's own S3, a store across a real network, and a restore with the standard geometry or tens of millions of accounts. There,
the time should be mostly that of downloading a checkpoint and up to two epochs of the log, and then that of a
[restart](2027-01-01-capacity.md).
