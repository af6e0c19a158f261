# W271: a primary that loses packets makes healthy backups refuse calls

**Status:** fixed

**Found by** the black-box lab, by a model.

**How it showed.** While the primary had the `blur` fault, two backups in turn refused every call and cut their feeds as "fallen behind". Both were level again within about 100 ms. This was left of [K54](K54.md).

**Cause.** TCP sends a lost packet again after 200 ms and a round trip, and a backup refused after 250 ms of silence. It took the silence for a fault of its own line, although every line from that primary was as bad.
Such a primary usually hands over within two seconds, but after many views its least tenure is long.

**Fix.** A backup whose round trip to the primary is much longer than that to a majority waits the 2 s that it allows any other lag. See [the options](../left-behind.md#a-primary-with-poor-links).

**Test.** `a_replica_waits_out_a_stall_if_it_is_the_primary_that_has_the_poor_links`. `a_replica_that_has_the_poor_links_itself_does_not_wait_out_a_stall` checks the other side.

**Cost.** If a line stalls for good while the primary is slow to answer, its callers are turned away after up to 2 s instead of 250 ms. Loss that comes with no delay is not recognized.
