# W60: beside a store that lists late or is slow, a copy displaces a serving cluster

**Status:** fixed

**Found by** an independent test of moves on real processes, by a model.

**How it showed.** Listings lagged by 12 s, and a copy was started with the real store. Both clusters paid at one position, and then all six real replicas exited.

**Cause.** An enquiry had a random number, so only a listing could find it. A probe found later homes in the same way. The waits were a fixed five seconds, however slow the store.

**Fix.** Enquiries are numbered in series, and each probe seeks the next enquiry and the next home by name. Both waits grow by five times as long as the newcomer's own visit took.

**Test.** `enquiries_and_later_homes_are_found_although_no_listing_shows_them` (deleted in 6a218109). The longer waits were checked only with the tester's script.

**Cost.** Two more reads in each probe, which is every three seconds for each replica and store.
