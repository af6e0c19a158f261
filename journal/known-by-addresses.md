# A cluster with no founding files is known by its addresses

**The problem.** 0.5.0 refused a copy of any cluster that had an archive, by the addresses in the store. Level 6 replaced those *homes* with machine IDs, which need a founding file.
So a copy of an `--insecure` cluster served as a second ledger, and the tests that would have shown it were deleted with the homes ([S140](bugs/S140.md)). The guarantees even called it something that no design can survive.

| Option | Verdict |
|---|---|
| A default state directory for `--insecure`, such as `~/.local/state/mendlog` | No. A replica promises to store everything under `--data`, and test harnesses format, wipe and roll back directories on that promise. A container's home does not last, so every restart would be a new machine and would stop. A read-only home could not start at all |
| Refuse an archive without a founding file | No. It breaks every script of 0.5.0 that uses both, for a protection that 0.5.0 gave without it |
| Use the digest of the addresses as the machine ID | No. An ID never changes, and addresses may. Adding founding files in a whole restart would also have made every member a stranger |
| Note the addresses on the data disk | It stops a copy, but not the machines that a rolling move has left, nor the second of two sites that start from one plan |
| **A second table in the anchors' record, for members with no machine ID** | Chosen. It is one more condition on the gate's existing `Machines::Others`, and the register already orders the starts |

## The rule

A cold start needs three of six members whose addresses are those in the record, or that the record lacks. It must also have heard the addresses of a majority, and its own record moves them all.

Three, and not four, because a power cut with a site down and one new address needed no operator in 0.5.0. Three is safe only because of the second half: after one start has recorded four processes, at most two others match.
The first draft asked only for the three. Two sites that start from one plan then both passed on paper, if the first had recorded just three members: the other three were "lacking" for the second.

A serving primary overwrites the addresses freely. The machines' table has a guard against a running copy, but here a copy cannot get as far as running, unless it was made before the archive was added. Its log then lacks what the store holds, so it never agrees with the store.

The digest covers the client address too, as 0.5.0's did. A lone replica's peer address is often `127.0.0.1:7500` on every host.

## What it costs

- A cluster with an archive now exchanges the `machine` message even with no founding files: about 130 bytes to each peer, ten times a second.
- `accept-move` has not come back, since it was the way to [W200](bugs/W200.md). To change every address of a stopped cluster takes `recover --gone`, whose roll call refuses a copy of a running cluster.
- `mendlog dev` may start on other ports. Its archive moves with its data, so it rewrites that record itself before it starts ([S127](bugs/S127.md)).
