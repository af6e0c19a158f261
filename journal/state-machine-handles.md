# Three handles for the state machine

**The problem.** One cloneable type had 61 public methods, so any part of the replica could have applied a batch or taken a maintenance task.
The event loop also read the ledger's statistics under a mutex, three to eight times in each poll. Those statistics changed while an apply job was still running,
so one poll could see two different ledgers, each ahead of the position that the replica took to be applied.

**What we have.** `StateMachine::open` returns a `Writer`, a `Maintainer` and a reader. The first two cannot be cloned, and each has one owner in `replica/src/apply`.
The apply job returns an immutable `Published` with its results, and the applier puts it in the reader's handle when it takes those results.
So the summary and the applied position change together, between polls.

| Option | Outcome |
|---|---|
| Pass `&Published` beside the handle | Not built. It changes about thirty signatures, and lets a caller pair a summary with the wrong handle |
| **Keep the summary in the reader's handle** | Chosen. No caller changed. A job's clone keeps the summary from when the job was made |
| Rename the reader to `Reader` | Not done. The crate already has a `LogReader`, and the name is in thirty files that were being restructured |
| Put each bank's counts of holds and undated IDs in the summary | No. They take time in proportion to the banks, and only metrics read them. They keep their try-lock and cache |

**What still takes a lock on the event loop.** `has_run` and its like try the client table's lock, and answer "unknown" if it is held.
`backlog` and the receipt tree's calls take the maintenance lock, which nobody holds for long.

I expected the later summary to move the simulator's pinned seeds. All 1,261 tests of the cluster passed unchanged.
