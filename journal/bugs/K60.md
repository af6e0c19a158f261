# K60: a hold that wrong clocks refuse delays its client's payments

**Status:** open

**Found by** a review of the known limits, by a model.

**How it shows.** Four replicas run, two of them ten minutes fast. A payment goes through by itself, but times out if its client also has a hold to send.

**Cause.** The client merges calls and retries a refused request first, and a refusal ends its stream.

**A fix, not yet tried.** Refuse the hold, and not its request or stream.

**Test.** `known_bug_k60_a_hold_that_two_wrong_clocks_refuse_delays_no_payment_of_its_client`. It does not cover the cold start that a leap of a day stops.
