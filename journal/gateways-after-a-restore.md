# The gateways after a restore

**The problem.** From level 7, a bank must [cancel its failures and mark itself](restore-order.md) before its old transfers run. The example gateways kept no record of failures, treated a fence as an error,
and named a new incarnation as soon as their feed reached it ([S683](bugs/S683.md)). These choices were made by reading and by tests on real processes. None was timed.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Which incarnation does a transfer name? | The last one whose cancellations are done, even 0 | The feed's: that is K30. None for new messages: one that is dated ahead then passes the fence as new |
| What does a failure's record hold? | Its position and its own incarnation, so each is compared with the right log | One incarnation for all records. We guessed that this misses a failure if the steps are interrupted by an undo. A script showed that it does not, since `last_kept_position` stays at the first cut. A record of its own still needs no such argument |
| Who marks the bank? | The gateway, only with `only-sender=true`. Otherwise the bank does | Always the gateway: a mark speaks for every sender. If its account is the bank's only one, as for a sign-off: a payer's and a payee's gateway can share an account, and a directory from 0.6.0 lacks earlier failures |
| A failure stands as paid | Exit, and have the bank rename the failure's record after the replacement. One rename both acknowledges and withdraws | Report `ACSC` and go on: the replacement may be waiting in `in/`, and nothing in it names what it replaces |
| Who sends the rest again? | The bank, as before | The gateway: the bank has been told to undo those results, and an instant payment is usually past its deadline, so the bank must decide again anyway |
| A rejected return whose payment was lost | Cancel a plain transfer with the return's ID and date | Skip it: the payment can come back, and the return would then be paid |
| A post is fenced | A thread of its own answers the open holds again, one at a time, on a second client | Wait in the feed: one late payer stops every incoming payment, and the payer's mark may be waiting for a void further on. The same client: it merges concurrent transfers, and a request is fenced whole |
| What counts as a fence? | Any `Precondition` for the whole request. The Java client does not give the reason | Matching the message's text. The other causes, such as a level that is too low, also pass without any change to the message |

The payee's late answers need no record. The ledger lists the open holds, and the gateway goes through them at every start.
At first it also took those of the page in hand, and so sometimes answered a hold twice. The second answer was only a repeat, but a test that counts entries showed it.

A refused post needed no change (U13): the payer's gateway rejects only on a refused hold, a void or an expiry. `test_a_refused_post_is_no_rejection` keeps it so.

[900 banks through a restore](results/2027-01-10-900-banks-through-a-restore.md) tests the same steps at scale, without gateways.
