# U3: a malformed UETR is paid under another, so the mended message pays again

**Status:** fixed

**Found by** an independent test of the clients, by a model.

**How it showed.** A UETR that had lost its last character was paid with a zero put in. The mended message was paid too.

**Cause.** `UUID.fromString` pads short groups.

**Fix.** Every UETR that is read must print back as its text, in either case.

**Test.** `test_a_malformed_message_is_not_paid_and_can_be_mended`

**Cost.** None.

# U3 (0.6.0): replicas write different checkpoints for one log

**Status:** fixed

**Found by** an independent test of 0.6.0, on six real replicas with the tiny geometry and no fault.

**How it showed.** A bank repeated a duplicate whose date had just come within an hour, as an epoch ended. The replicas then disagreed on one key table. A minority logged `Diverged`.
With no majority they stayed different, nothing said so, some stopped pruning, and `archive verify --replay` failed. No outcome was wrong.

**Cause.** Resolving looks a duplicate's name up only if the ID's owner is in an epoch that has ended. A batch that was resolved in the old epoch and applied in the new one had not looked, and claimed the name a second time.

The report stopped there, and that was not the whole cause. A differential test that resolves batches up to eight ahead found nothing in 200 logs, because the clients are flushed at the end of every epoch, and a flush already made
every earlier search stale. The hole is a race: the flush reaches the catalog before the next segment does. A batch that another thread resolves between the two has the new flush and the old epoch. The simulator runs a job
as one step, so no seed could have shown it.

**Fix.** A search is stale once the open epoch has changed. [Checkpoints that differ](../checkpoints-that-differ.md) says how a split is now reported and healed.

**Tests.** `a_batch_that_is_resolved_as_an_epoch_ends_writes_the_same_tables` builds the state between the two steps, and failed without the fix. `a_log_gives_the_same_tables_however_early_its_batches_are_resolved`
looks for other such places, with shared IDs, dates of every sort, raises and moves of the horizon, and has found none. The simulator's clients now send such dates too.

**Cost.** None in practice, since the flush already caused that search. A ledger that 0.6.0 left with such a key table keeps it, and `archive verify --replay` stops at that epoch.
