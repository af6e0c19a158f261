# W104: a running cluster misses a plan's roll call if its store lists late

**Status:** fixed

**Found by** a review of the open bugs, by a model.

**How it showed.** By reading: this was the cause of [W60](W60.md), in a second place. With a false `--gone` and no answer at the addresses, the plan went ahead beside a running cluster.

**Cause.** A roll call had a random number, so only a listing could find it. A running cluster found its own `superseded` object in the same way. The wait was five seconds, however slow the store.

**Fix.** Each call also gets a *notice*, numbered in series for the whole ledger. Each probe seeks the next notice and its own `superseded` object by name. The random key stays, since the previous release answers only that. The wait grows by six times as long as the call took to write.

**Test.** `roll_calls_and_the_order_to_stop_are_found_although_no_listing_shows_them`. The longer wait has no test.

**Cost.** Two more reads in each probe, one of them beside the listing.
