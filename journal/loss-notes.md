# Consent to a loss names its blocks

## The problem

`accept-loss --epochs N` logged a count that held for ever. If every store later lost other entries of those epochs, the replicas logged them as given up and went on paying, although nobody had seen that loss.
[M7](bugs/M7.md) fixed this only for the proof of a drop. The command line had to stay, and it is documented to cover all that `archive verify` reports, which is more than the replicas may have found.

## The options

| Option | Why not, or at what cost |
|---|---|
| Log the hash of the block in the status | The status shows one block. An emptied store would need one command for each part of the log |
| Let the command list the stores | It has no `--archive`, and the API's control has only a count |
| Let the primary log each missing range | Sound, but it needs a control, a leaf, three clients, and a set in every manifest that has no bound |
| Let consent expire | The first loss would stop writes again at each scrub |
| **Notes in the stores, written by one pass after the consent** | Chosen. No entry, message or checkpoint changes. A lost note asks again, and a note without a logged consent counts for nothing |

None of the others was built, so there are no numbers for them.

## What the first sketch got wrong

- It kept consent open until a store said that the pass had ended. Losing that mark would have opened it again, which is the very fault. The pass now lives only in memory.
- A restart replays the entry, and a paused replica applies it late. Either would name later losses. So only a replica that is up to date acts on it, and only within a minute of the entry's time.
- Ledgers with an earlier consent have no notes, and would have stopped at the upgrade. The count therefore decides below level 5, and the raise starts a pass.
- Downloading N epochs can take months, and all that time consent would be open. The pass lists an epoch, and downloads it only if the listing has a gap, or it is the last epoch or the one that was shown.

## What it costs, and what is left

- A block that is lost between the consent and that pass is covered too. A store that is down prolongs that time.
- An object that is damaged but listed, in an epoch that was not shown, stops writes again when it is found. So does a restart of every replica during the pass.
- Whoever can write to a store can forge a note, for epochs that the operator has already named.
- Where an epoch's index is lost too, the log is followed by parent hashes, which end at the newest gap. A second loss between two accepted gaps is then not seen.
- Payments do no more work. A step that lacks a block makes one listing and a few reads more in each store.

The tests are in `crates/sim/tests/cluster/archive/consent.rs`. The test of M7 lost its block after the consent, which now halts the cluster before the drop's proof begins, so it loses the block first.
