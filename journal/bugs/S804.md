# S804: a lost void from a fast clock was not remembered, so its hold came back

**Status:** fixed

**Found by** [an independent test of level 7's fixes](../results/2027-01-10-second-tests-of-level-7.md), by a model, on the real programs.

**How it showed.** A bank's clock was ten minutes fast. It voided the operator's hold, and paid under a new ID, and a restore lost all three. The bank sent its void again, the operator sent its hold again, and the payee posted it. An invoice of 100 moved 200.

**Cause.** [S721's fix](S721.md) remembered a dated void only if its date was before the opening. The fence had already learnt to doubt such dates, in [K30](K30.md).

**Fix.** Until its sender is marked, a void that is not linked counts whatever its date, as an undated one already did. The limit is 26 hours after the opening, the longest lead that the ledger allows for, so a bank that never marks itself does not gather voids for ever.
Using the bank's recorded lead was rejected, because a void shows no lead, and the lead may have been lost with it.

This changes a rule of level 7, which is unreleased. The simulator's model has the same rule.

**Test.** `a_lost_hold_is_refused_although_a_fast_clock_dated_its_void_after_the_opening`. An older test asserted that a new void is not remembered, and its sender now marks itself first.

**Cost.** A really new void of a lost hold, from a sender that is not yet marked, now keeps that hold from coming back. Its sender wanted the hold gone, but a lost post of it cannot then be made again.

**What stays.** A fast clock's void that is linked, or is sent again only after the mark. The steps after a restore have the sender cancel the hold too.

**The restore drill met that cost.** One of its banks voided a lost hold before its mark, sent the hold again, and did not expect `HOLD_NOT_OPEN`. That cause is from reading the code.
The drill now accepts that outcome only for a hold whose own bank's void had found nothing. No independent review has checked that change.
