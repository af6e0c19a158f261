# S612: a repeat is given the position of another date's payment

**Status:** fixed

**Found by** an independent test under load, as a lead, and then by the property test of answers. Models wrote both.

**How it showed.** An ID was paid under two dates, a window apart. An exact repeat of the first payment was given the position of the second.

**Cause.** The search stopped at any payment of the same transfer.

**Fix.** It goes on to the transfer's own date if either is named by one, and a payment under the transfer's own name outranks any other.

**Test.** `an_id_that_was_paid_under_two_dates_gives_each_repeat_its_own_payment`.

**Cost, and what is left.** A repeat with an old date now needs the archive, although the window has a payment under another date.
