# U32: a gateway delivers a credit under a name that the bank was told to undo

**Status:** fixed

**Found by** an independent test of the clients and gateways, by a model.

**How it showed.** A restore from two disks kept the last entry, but could not vouch for it. The bank undid what followed the position that `StaleCursor` named, and then ignored the credit when it came again under its old name.

**Cause.** [W113](W113.md)'s fix retired only the names whose entries the ledger lacks. The position in the message can be lower.

**Fix.** A gateway also notes the names after that position. It reads the position from the message, since that is what the bank goes by. Probing cursors was rejected: in an incarnation that the ledger does not know, every cursor is stale, and the bank is told to undo nothing. The example's README now says to undo, where it said to reconcile.

**Test.** `test_a_standing_entry_that_the_bank_is_told_to_undo_comes_back_under_a_new_name`

**Cost.** A bank that keeps such a credit, against the README, gets it twice.

# U32 (0.6.0): after a load, searches and feeds did not keep to their range of time

**Status:** fixed

An independent test of 0.6.0 found it. A search of last month found a load's refused line of today, and a search of the last hour missed it.

A range of time became one range of positions, by the loaded transfers' times. But a load's accounts, controls and refusals lie among those, with the times at which they were logged.

`LogReader::range_of` now finds both ranges and returns one that covers them, and feeds and searches test each entry's time. A range that begins in a stretch of older loaded transfers skips that stretch.

**Cost.** A search must send its times with every page, which adds a read to each. A feed whose range includes the moment of the load reads past the older loaded transfers.

Test: `searches_and_feeds_keep_to_their_times_among_a_loads_accounts_and_refusals`.
