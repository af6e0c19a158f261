# C35: near a stall, one bank's expiries make another bank's late

**Status:** fixed

**How it showed.** In the review of [C33](C33.md), in the simulator. With the flushes behind, one bank's 100,000 holds fell due. Another bank's 2,000 fell due three seconds later,
and were still open after the second that docs/limits.md promises, although there was room for them.

**Cause.** C33's fix gave all expiries one share. Once any bank had used it, all banks together got 64 expiries every 50 ms, and with over 64 backlogs the newer ones got none.

**Fix.** Expiries are counted for each bank's queue, and only a queue that has taken a quarter of the room that is left is rationed.

**Test.** `one_banks_expiries_do_not_delay_anothers_many_while_the_flushes_are_behind`, `four_banks_expiries_do_not_delay_anothers_many_while_the_flushes_are_behind`

**Cost.** Many banks' backlogs leave less room than with one share: ten can use it up, as their requests can ([D26](D26.md)).

**Review.** With the flushes stopped, 10, 20 and 70 backlogs each stopped payments within four seconds, and everything had expired two seconds after the flushes resumed.
Shares that shrink with the number of backlogs did not help, since each new one takes a whole batch first. That breaks no promise: those are about one bank, and expiries come before payments.
