# No service below level 5

**The problem.** A replica served at every level from 1 to 5. Each fix had to work at all of them, or say why it did not. K111 could not be fixed at level 4 at all: a consent to a loss
needs notes that no earlier release wrote. About 40 comparisons with a level were in the running replica, the server and the command.

## Options

| Option | Why not, or why |
|---|---|
| Keep serving, and warn | That was the state of things. A warning is no fix |
| `start --migrate`, which forms a view at the old level with payments blocked, and lets the operator raise it | The replica would still have to elect, commit and fence at every old level, which is most of the code in question |
| An offline converter that appends a raise to each disk | Six disks have different tails, so it must choose a log, and that is `recover` |
| **`recover` and `restore` append the raise** | Chosen. The planner already reads every format, and survives a crash at each write. It took 50 lines |

## Details that were not obvious

- **The raise comes after `Restored`.** The first idea was to raise first, so that `Restored` could have the newest layout. But the position of `Restored` is where the old incarnation's cursors end,
  so a cursor at the raise would have been accepted. Below level 3 the doubt about unproven entries therefore still travels in the incarnation's number.
- **A plan's requests are public.** The ledger's secret key comes from the operator's first request and the primary's seed. On a ledger with no such request yet, the plan's raise would have been the first, with no seed.
- **A disk is judged by the level in force, not the required one.** A disk with an uncommitted raise to 5 requires 5, and a later view can still truncate the raise.
- **An empty disk has no level.** So the check is also in the founder, which does not count a peer below level 5. A recovery in place used to record the founding level as in force,
  and learn the rest from its checkpoint. It now records the plan's level, or its own disks would have been refused.
- **Level 5 is migrated too.** Otherwise a plan would have two kinds of result, and one of them could be started by a release that ignores anchors. The cost is that this release's `restore` is no longer a way back.

## The tests

Tests used to make old history with `--max-level`. The binary of 0.5.0 has now written it once, in `testing/golden/0.5.0/`. A ledger that forgets IDs needs three epochs. Filled with large batches that would
be megabytes of incompressible checksums, and filled with 3,000 batches of one transfer it packs into 300 KB. The store's URL in those files is `file:///proc/self/cwd/...`, which stays right wherever they are unpacked.

The in-memory golden ledgers of levels 1 to 4 can no longer be started, so their `proofs:` lines, which cover signatures of the old tree, cannot be checked. The lines `entries:` and `balances:`
replace them. They were computed by the last build that served those levels, from the directories as they are.

Fixed history is weaker than history that each test makes. These cases are no longer tested with real processes: two senders' holds under one ID, an ID whose date draws near after it was dated far ahead,
and the short histories of one ID that cross the raise to level 5.
