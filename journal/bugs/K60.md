# K60: a hold that wrong clocks refuse delays its client's payments

**Status:** fixed

**Found by** a review of the known limits, by a model.

**How it showed.** Four replicas ran, two of them ten minutes fast. A payment went through by itself, but timed out if its Rust client also had a hold to send.

**Cause.** The client merges calls and retries a refused request first, and a refusal ends its stream.

**Fix.** Returns already had a stream of their own. That is now a lane, and holds and posts have one each. Refusing one request inside a stream would have changed the API for every client.

The hold itself must wait. Two clocks against two look the same whichever pair is wrong, so any deadline could be ten minutes early. The Java client had the same fault: [W211](W211.md).

**Test.** `a_hold_that_two_wrong_clocks_refuse_delays_no_payment_of_its_client`, which was an expected failure.

**Cost.** A client that mixes kinds sends up to four smaller requests where it sent two. That has not been timed. Concurrent calls never had a promised order, but a post that does not wait for its hold's answer is now likelier to overtake it.
