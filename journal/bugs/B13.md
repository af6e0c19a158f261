# B13: a salvage restores a payment that was never committed, in an acknowledged one's position

**Status:** fixed

**How it showed.** One surviving disk was a deposed primary's, and the other had two damaged blocks there. The restored
ledger had the deposed primary's payment where another had been acknowledged, and accepted a cursor of the old log at that
position.

**Cause.** Going forward to a hole, the salvage took any intact child block. And the `Restored` entry vouched for all that
was kept.

**Fix.** Going forward, a block is taken only if its own disk knows it to be committed, or it is from the view whose log is
proven. With too few disks an uncommitted tail cannot be told from an acknowledged one, so it is kept, the plan warns, and
from level 3 the `Restored` entry says how many entries are unproven. Old cursors among those are refused. Below level 3
the count is in the incarnation number ([A40](A40.md)).

**Test.** `a_salvage_does_not_put_a_deposed_primarys_entry_in_a_lost_ones_place`,
`a_cursor_is_refused_among_restored_entries_that_may_never_have_been_committed`

**Cost.** Format: control 22 and its rows in a snapshot, at level 3. A bank may be told to reconcile a few entries that turn
out to be the same.

**Review.** The code was read, and the scripts were run again. Nothing was found.
