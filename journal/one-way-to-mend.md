# One way to mend

**The problem.** Blocks are needed from elsewhere for five reasons: damage met by a read, damage met by a scrub, a late
replica's gap, a candidate's chosen log, and a derived block that nobody has. Five mechanisms would have been five sets of
rare bugs. These choices were made on paper, and the simulator then judged them.

**Work blocks, fails, and is made again.** Every job reads with plain blocking calls, by address and hash. If a block is
bad the job changes nothing and names it; the mender gets it, and the job runs again. The other way, a state machine that
parks in the middle of a look-up, saves the second attempt but puts a callback in every reader. The price is that the
simulator runs each job whole, so it does not see races inside one.

**A catch-up is a scrub that expects to find nothing.** Taking a peer's checkpoint only writes its name in the record, with
a note of what may be missing. From then on a missing block is fetched like a damaged one, and only the label differs. A
read that needs history before the sweep gets there simply fetches it first.

**Recomputing is replaying.** For a derived block with no copy left, three ways were weighed:

| | Against |
|---|---|
| Work out that one block | Outcomes need the balances of their day, and the index needs outcomes: a special path for each kind |
| Replay in a second set of books, beside the live ones | Twice the memory, and scratch files |
| **Put the books away and replay from before the block was made** | That replica answers no reads meanwhile |

Volumes are functions of the log, so a replay writes the same files again and needs no code of its own. One replica does
it while still voting, and the others then mend from it. At 2 TB it would take hours if the block is old, and if it is an
index block that a new transfer needs, payments wait. That is the worst case that this design leaves.

**Checkpoints name the same runs everywhere.** I first meant to let each replica list whichever merges it had finished.
But then a damaged manifest has no twin to be mended from, and comparing replicas needs a second hash. So a merge falls
due at a chapter fixed in advance, and the manifest's root is the thing compared.

**What the simulator corrected** is in [simulator-bugs.md](simulator-bugs.md). The largest wrong guess was that two
neighbouring blocks would never both lose their headers on every replica. The contract does not excuse it, and one seed in
twenty did it.
