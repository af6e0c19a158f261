# W211: the Java client's payments wait behind a hold that wrong clocks refuse

**Status:** fixed

**Found by** a review of the known limits, by a model.

**How it showed.** As [K60](K60.md), whose fix covered only the Rust client.

**Cause.** Holds, posts and payments shared requests and a window.

**Fix.** Holds and posts each have a batcher, as returns had.

**Test.** `aPaymentDoesNotWaitBehindAHoldOrAPost`

**Cost.** As for K60. `maxInFlight` and `maxQueued` now apply to each of four kinds, and not two.
