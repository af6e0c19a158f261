# K37: `archive verify` fails for good if entries turn up after `open`

**Status:** fixed

**Found by** the project's own list of limitations, and shown on real processes by an independent test of the known bugs, by a model.

**How it showed.** A store was declared gone, and returned with 20 more payments once the ledger was open. Every later check said that nobody had given them up, and no command could.

**Cause.** Only the `GaveUp` entries before `Open` were read.

**Fix.** `archive verify` prints a token, which `open --confirm` also takes on an open ledger. The replica logs the losses' hashes, and tells each store where. A fork whose cursors would be accepted is still refused.

**Test.** `entries_that_turn_up_once_the_ledger_is_open_can_be_recorded_as_given_up`.

**Cost.** One small object in each store. If every copy is lost, the command must be run again.
