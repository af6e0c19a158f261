# W103: two uploads to a store that is filling can leave a hole

**Status:** fixed

**Found by** a review of the fix for K35, by a model.

**How it showed.** A store refused one object of the log, and took the next, which was no smaller. No restore could use the second, and `archive verify` reported a hole. A power cut could part them too.

**Cause.** Up to three puts were in flight. [K35](K35.md) held back only an object that was smaller than an earlier one.

**Fix.** An upload is two jobs: the put, and the read-back. The next put begins when the store has acknowledged the last. That deleted the rule about sizes.

One whole upload at a time would have been simpler, but would halve the rate again. A note that excuses a late hole was rejected, since the hole would still be real.

The new timing made a refill take 334 round trips against a limit of 230. Three replicas in turn had each tried a base checkpoint that was gone, and waited for the next. A replica that abandons a pass now keeps its turn.

Puts [overlap again](../archive-upload.md#a-log-that-outruns-its-puts) while the log grows faster than serial ones could carry it. A hole is then possible, and is a stated limit.

**Test.** `a_store_that_refuses_one_object_is_not_given_the_next_of_the_same_size`

**Cost.** The log goes at one object of 4 MiB for each put. If a put and a read take 50 ms each, that is 80 MB a second where it was 120, against a log of about 30 at its highest rate. This is calculated, not timed. A store whose puts take over 130 ms cannot keep up with that rate.
