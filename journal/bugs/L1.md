# L1: a standby and one proposal make every later checkpoint unloadable

**Status:** fixed

**Found by** an independent test of the scheme's rules, by a model, when it restarted a cluster after a run of bad input.

**How it showed.** A ledger had had a `member add`, and held a proposal that was open or had lapsed. It ran normally, but no replica that restarted
ever loaded its state. Each called an intact block of its snapshot damaged, and repaired it without end. `verify`, `archive verify` and `restore` all passed.

**Cause.** The snapshot's writer put the members before the proposals, and its reader expected the proposals first. Each feature had a round trip of
its own, and no test had both. The offline tools checked hashes, and never parsed the snapshot.

**Fix.** The reader follows the writer. Changing the writer would have matched the format's page, but left every checkpoint that exists unreadable.

**Test.** `every_combination_of_a_snapshots_optional_parts_loads_unchanged` writes and loads all 32,768 combinations of fifteen optional parts.
`a_ledger_with_a_standby_and_an_open_proposal_starts_from_its_checkpoint` restarts a whole cluster.
Random runs had no proposals, and only plain payments beside standbys. Some now use every feature at once, and `clusters_that_use_every_feature_at_once_start_again` fails without the fix.

**The kind.** A checkpoint is now [parsed before anything relies on it](../parsing-checkpoints.md).
