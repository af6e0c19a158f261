# The verdict, and the checks around it

**The problem.** With two of six replicas down, `status` exited with 0, and never said that one more failure would stop payments. Nothing compared a drill with the real ledger, and nothing checked a cluster before an upgrade.

## Where the verdict is decided

| Option | Result |
|---|---|
| In the core, from gossip | A backup whose disk has stalled still gossips as a backup, and only it knows. The verdict would count it as a spare, which is the worst mistake that it can make |
| In each replica, as a field of its status | The same, and replicas of 0.5.0 would give none during the upgrade |
| **One pure function of what each replica says of itself** | Chosen. The command collects statuses, and the console the samples that peers already send |

The cost is that a replica which the operator cannot reach is not counted, although it may be voting. So the number to spare can be too low, and is too high only until a replica notices its own trouble.
The exit code was left alone, since scripts use it to wait for a primary.

## Comparing with a cluster that is moving

A replica can hash only its present state. `archive verify --replay` ends wherever the archive does, so the two hashes matched only on an idle cluster.

- **The archive** is therefore replayed second: take the hash, wait for the upload, and stop the replay at that position.
- **A drill** is already at an earlier position, and its `Restored` entry changes its hash. So both sides' balances are wound back to the last shared entry, by the code that `export --at` uses.
  Comparing the hash of the log there would have been cheaper, but says nothing of the state that the drill has loaded. Holds and limits are not compared, since the log cannot be undone for them.

Against three replicas of 0.5.0 that were taking 20,000 payments a second, `check-upgrade --replay` passed, and `compare` agreed three times of three. Neither has been timed on a large ledger.

## A load balancer

`scrub` and `receipt keys` exited with 0 after reaching one replica through a balancer. But `scrub --addresses ledger-3:7400` is a documented way to check one replica, and looks the same.

| Option | Result |
|---|---|
| Always demand every seat | It breaks that use |
| Connect several times, and see whether the replica changes | A balancer that hashes the source address passes |
| **The replica says on which address it accepted the call** | Chosen. If that is the only one that the name resolves to, the operator chose that replica |

A majority of distinct replicas also passes, since that takes an address for each. NAT looks like a balancer, and needs `--partial`. A balancer that keeps the destination address, as with direct server return, is not noticed.
