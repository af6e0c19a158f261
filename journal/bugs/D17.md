# D17: a retry waited while all its old IDs were looked up again

**Status:** fixed

**How it showed.** At 0d8b5118, seed 2640596032002326 never served one client. It sent a request of 10,000 transfers again, and each attempt waited
30 s behind 18,000 reads of a slow disk with no cache.

**Cause.** The fix of [D5](D5.md) looks up a request's old IDs before it is logged. A request that has run is answered before that, but only if its client is in memory.

**Fix.** That job first looks for the request itself, and skips its IDs if it has run.

**Test.** `a_retry_from_a_client_that_is_only_on_disk_does_not_look_its_old_ids_up_again`

**Cost.** None.

**Review.** By reading: the first fix also skipped the IDs if the look-up needed a pruned block, which a bank could use to get round D5. Such a request
is now screened as before. `a_request_is_screened_although_the_look_up_of_its_original_fails` runs that attack, with a damaged block in place of a pruned one,
and fails with the first fix.
