# Checkpoints that differ

**The problem.** A replica replaced its checkpoint only if a majority had one other checkpoint. [U3](bugs/U3.md) made each replica's key table a coin toss, so six replicas split 3-3, 3-2-1 or six ways, and stayed so in silence.
Each variant was self-consistent, but they could not repair each other, and a variant with one holder was never verified in the archive, so its holder never pruned. Ledgers of 0.6.0 may already be like that.

| Option | Why not, or why |
|---|---|
| Keep the most common checkpoint | A memory fault that two state transfers have copied makes a 3-3 split too. Half the time the wrong ledger would then overwrite the right one |
| Keep the archived one | Two readers verify an epoch, so several variants can be verified at once. It also needs an archive |
| Replay from the last common checkpoint | This alone gives the tables that a later replay gives. But an old split can be months back and pruned, finding the point needs a search among the peers, and every replica would be away for hours |
| Fetch the rival's manifest and compare | It needs no new message. But a manifest lists every key table in the ID window, which is about 7 MB at a million entries a second, and checkpoints are replaced within seconds |
| **Tell each other a digest of the ledger** | Chosen. It is one small message, which is sent only during a split |

**The rule** (`crates/replica/src/apply/split.rs`). The digest covers the snapshot, the accounts, the clients and the receipt tree, which covers every outcome. It leaves out the ID index. If a majority, of at least three, has one digest,
the most common of its checkpoints is kept. Ties go to the one whose holders have pruned most, and then to the higher hash. Replicas switch one at a time, with the primary last, until a majority has it.
Three are needed so that one replica with a spoiled index cannot win a tie against one other.

If no ledger has a majority, the replicas only report it. Three right replicas beside three wrong ones look the same from inside as the reverse, and only a replay tells them apart.

**Two details.** The report is a notice and not a warning, because a warning fails `status --wait`, and that would block the very upgrade that heals the split. And a replica that takes other base checkpoints forgets which epochs it has seen verified,
since those markers were for its old tables. Before, it could have pruned on their word.

**What it cost.** The message needs wire version 15, so 0.5.0 and this release have no version in common.

**What stays.** The kept variant may not be the one that a replay gives. `archive verify --replay` then stops at that epoch, and if that key table were lost from every disk and store, it could not be recomputed to its hash.
