# A store is its ID, and is unchecked until it has been compared

## The problem

Independent tests, by models, lost archived payments in silence in nine ways: [M1](bugs/M1.md), [M2](bugs/M2.md), [M6](bugs/M6.md), [M13](bugs/M13.md),
[M16](bugs/M16.md) and [K5](bugs/K5.md) to [K8](bugs/K8.md). The cluster kept a list of the URLs that it doubted, so whatever took a URL off the list,
or never put it there, granted permission.

## The choice

The replicas keep the opposite list: the URL and ID of each store that has been compared since the cold start. It is in memory, and is passed on
within a cleared view. Any other store is compared before it takes an upload. Forgetting now costs one more comparison.

| Option | Outcome |
|---|---|
| Each process compares every store for itself, and nothing is passed on | Simplest. But a store that a staging copy once wrote to would halt production at its next rolling restart |
| A set of IDs | A backup has its store's ID. Old disks start beside it, the URL is corrected, and the real store counts as checked |
| A new message for the set | Not needed. `Clearance.stores` was always empty in a cleared view, and the previous release ignores it there |
| The whole loss checker before each store's first record | Ten minutes for each store and year, by calculation, and it leaves out the entries that expose old disks. It now runs only once a listing has found entries of an earlier incarnation, to say whether they were given up |
| Take "the store lists this incarnation" as proof that the earlier ones were compared | This was the old rule, and any probe makes it true. So does a comparison while the ledger is closed. A `compared` object is written instead, only for an open ledger |
| The replica that finds a contradiction stores the halt at once | A paused replica with stale gossip could be wrong, and only a plan ends a halt. It only revokes the clearance. The cold start waits for its second look |
| A new ID never takes over a record | One damaged identity object would then need an operator. An emptied store that is in use keeps its record once it is full again. The old one is still compared if it returns |

A store that the plan listed as gone does not halt the cluster for earlier incarnations' entries, since the operator gave up whatever it held.
A store that was only waived, or given up unread at `open`, does.

The last store used to be droppable if no voter had pruned. Asking the standbys too would have left the ID index, which is deleted whatever the prune floor is.
So the rule goes by the log alone: no epoch may be archived.

## The mark

A backup in its store's place has its URL and its ID, so the real store later passed for checked ([W83](bugs/W83.md)).

| Option | Outcome |
|---|---|
| Halt for any other log in any store | Built first, in thirty lines. Eleven tests failed, most of which exist so that a staging copy cannot stop production by writing to its store ([B73](bugs/B73.md)). Undone |
| Take our own uploads as proof that it is the same store | The uploads that follow the swap make that true of the other store too |
| **Pass on the number of the twin object that the comparison wrote** | Chosen. Only the store that was compared has it, and later copies of that store |

If the real store's objects are merged into the backup, the mark stays. That is byte for byte what a copy's uploads look like, and remains an alarm until the next cold start.
A check that only the previous release made has no mark.

## What went wrong on the way

- The job that dates the log, for a dead store's lag, first ran at every start. That moved the simulator's schedule, and a test of downloads counted 776 blocks against a bound of 720. It now runs only for a store that is failing or unconfirmed.
- The simulator's `Open` passes no gate. A test that salvaged to an earlier position without its store now halted, rightly, since nothing had given those entries up. It logs them first, as the gate does.
- The test that crosses the operator's steps with the stores' states found a loss that the design missed. A restore and `open` both believed a lagging listing, and the plan's `superseded` mark then excused the store. `open` now waits until a healthy store has been compared. The same test then found it after a recovery and a waiver, so a late comparison no longer trusts the mark of its own incarnation's plan.

## Costs

- A cold start makes about five more round trips to each store, and each process leaves one small object there. This was counted, not timed.
- A store that was down at the start takes no upload until it has been compared: one listing of its newest epoch.
- A store that has forked halts the cluster if it is given a new URL, since it then looks like a store that was never compared.
- The payment's path gains a comparison of two names in each poll.
