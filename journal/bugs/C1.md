# C1: a hold carries a bank past its net debit cap

**Status:** fixed

**How it showed.** A bank with a cap of 100 received 1,000,000 and held 1,000,100. The cycle closed, the hold was
posted, and the bank owed 1,000,100 for the next cycle.

**Cause.** A hold was checked against `held + sent - received`. Closing the cycle removes `received` and keeps `held`,
and a post is never checked.

**Fix.** From level 3, a hold is also refused if `held` alone would exceed the cap. So every cycle begins within the
cap, and a post is still never refused. Holds from before the raise are treated like those from before a cap was
lowered: they can be posted, and no new hold fits until they have closed. The simulator now also checks the cap as the
guarantee words it, without the rule (`crates/sim/src/check/caps.rs`).

**Test.** `what_a_bank_has_received_covers_a_payment_but_not_a_hold`,
`holds_from_before_level_3_can_be_posted_and_leave_no_room_for_more`,
`the_cap_covers_new_holds_from_the_raise_on_and_after_a_restart` (deleted in 5f67beb5)

**Cost.** A new rule at level 3. A bank in net credit can no longer hold more than its cap, so some caps must be raised.
Levels 1 and 2 keep the bug, because their logs must replay unchanged.

**Review.** The rule was read against posts, returns, chains, lowered caps and the raise, and the script was run again. It held.
