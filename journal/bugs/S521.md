# S521: undoing an undo brings back a transfer that was finally refused

**Status:** fixed

**Found by** an independent test of the first fix of [S430](S430.md), by a model.

**Cause.** That fix looked only at positions from the later incarnation's first entry on. An incarnation that undid a restore parts from that one's log earlier.

**Fix.** The rule counts from where the logs part. See [S520](S520.md).

**Test.** `undoing_a_restore_brings_back_no_payment_once_the_banks_were_served_unless_the_operator_says_so`

**Cost.** See S430.
