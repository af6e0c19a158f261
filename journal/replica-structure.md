# One home for each idea in the replica

**The problem.** Timeouts were multiples of `timeout` in some thirty places. Whether a peer was well, and whether this replica
should lead, were each decided in several files. Most modules imported each other, and a replica checked almost none of its own state.

Each step below was meant to change no behaviour. I checked that by comparing the simulator's digest for 40 seeds before and after
it, and all were equal.

## Timeouts

| Option | Against |
|---|---|
| A struct of derived values, filled at a start | Tests change single fields of `Tuning`, and the copy would go stale |
| **Methods of `Tuning`, all in `config.rs`** | A multiplication at each use |

`Tuning::validate` runs when flags are parsed and when a replica opens. The lost forward that was never sent again from
`--timeout 667ms` up had already been cured by the redesign of flow control, but had no test. It now has one, and a planted bug
that restores the old formula fails it at exactly 667 ms.

The parameters of single algorithms stay beside them: smoothing factors, read strides, and the control laws of the replication
window, admission and the fair queue.

## The failure detector and fitness to lead

`FailureDetector` answers whether a peer is reachable, punctual or responsive. `Fitness` decides whether this replica should lead.
The protocol keeps its own election timer, because that runs on a clock which stops while the process is paused. The detector
supplies its timeouts.

## Import cycles

Most went away by moving types down: every wire type into `message/`, and the superblock's into `superblock/`. One did not. Every
module starts jobs, and the enum of job results named every module's types.

| Option | Against |
|---|---|
| Move all result types into `job.rs` | The archive's alone would bring most of its types along, away from the code that uses them |
| Leave the cycle | `job.rs` would tie the whole crate into one knot |
| **Keep the enum, and box the types that belong to one module** | A wrong type is a panic at first use, and not a compile error. One more allocation for each such job |

## Invariants

They run after every poll and before its effects are released, and each takes constant time. I did not measure their cost.
They hold only the replica's own logic to account, so no input should trip one. None did in 10,000 inputs to the fuzzer's cluster
target, or in 750 random runs with one, three and six replicas, of which 150 were disasters.

Two planted bugs, `invariant-*`, are caught by them. With the checks turned off, the same tests pass.

## What went wrong

The [handshake](duplicate-processes.md) made a restarted replica ignore peers that could not hear it. Five tests that replay an old
message to such a replica still passed, but no longer reached the rule that they were written for. Only running their planted bugs
showed that. Four now let the handshake through, and the fifth has a companion that does.
