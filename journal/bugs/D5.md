# D5: one bank's old transfer IDs delay every payment

**Status:** fixed

**How it showed.** A bank that resent old IDs at 2 to 6% of its rate limit raised another bank's median wait from 4 ms
to over 300.

**Cause.** Each old ID costs a random read of the index. Batches are applied in order, so every later payment waited for
those reads, and the rate limit counted each as one transfer.

**Fix.** The primary estimates a request's reads from a secret sample of its IDs, using the filters in memory. It
charges them to a rate of 5,000 a second for each bank. A request with 256 or more has its IDs looked up before it is
queued, one request at a time, and applying reuses the results. Charging every `DUPLICATE_ID` afterwards was rejected:
it comes too late for the requests in flight, and would stop a bank that resends its recent payments after a crash.
`make attacks` has the row `duplicate_flood`, in which the honest bank's median wait is 10 ms. It missed the limit on p99 until the fix of [D23](D23.md).

**Test.** `old_ids_are_charged_to_their_bank_which_can_still_send_new_ones`,
`a_payment_does_not_wait_while_another_banks_old_ids_are_looked_up`

**Cost.** Sending a million old, scattered IDs again takes about 200 s. The backups still make the reads while they
apply, so reads at a backup can wait for one such request. The primary tests one ID in 64 on its own thread.

**Review.** It held. Both tests fail with their rules removed, and a new one moves the horizon under the results:
`ids_that_were_looked_up_before_the_horizon_moved_are_judged_by_the_new_one`.
