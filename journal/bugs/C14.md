# C14: after a restore is redone, banks are told to undo everything that they have ever read

**Status:** fixed

**How it showed.** A bank read a first restore to position 60. After a second one to position 90, its cursor got "undo or
reconcile what you read after position 0".

**Cause.** The ledger knew only its ancestors, and the feed printed "unknown" as position 0.

**Fix.** From level 3, a plan compares its log by hash with those of earlier restores, and its `Restored` entry records how
much it shares with the two newest that it abandons. Their cursors stand up to there. For any other incarnation, and below
level 3, the feed says that it does not know, gives no position, and says to compare before undoing anything.

**Test.** `a_cursor_from_a_restore_that_was_redone_stands_as_far_as_the_logs_are_the_same`,
`a_cursor_of_an_unknown_incarnation_is_given_no_position_to_go_back_to`

**Cost.** Format: control 22 and its rows in a snapshot, at level 3.

**Review.** The code was read, and the script passes. A cursor of a third abandoned restore is refused with no position, which is safe.
