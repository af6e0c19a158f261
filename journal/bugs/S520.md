# S520: undoing a restore brings back the post of a hold that has since expired

**Status:** fixed

**Found by** an independent test of the first fix of [S430](S430.md), by a model.

**How it showed.** A restore gave up a post, and the hold expired when the ledger was opened. The payer paid again under a new ID. The undo was not refused, since no ID was in both logs, and the invoice was paid twice.

**Fix.** With [S521](S521.md), this was the second hole in one rule, so the rule no longer compares entries. Anything but a control in the later log stops the undo.

**Test.** `undoing_a_restore_brings_back_no_post_of_a_hold_that_has_since_expired`

**Cost.** See S430.
