# S621: one caller's `resolve` paid another caller's payment, which had been told that nothing ran

**Status:** fixed

**Found by** an independent test of 0.6.0's clients, by a model.

**How it showed.** Java had merged two payments. The first caller's deadline passed, and a restore's fence then refused the request, so the second was told that nothing ran. Later the first called `resolve`, which paid both.

**Cause.** An unknown outcome holds the whole merged request. The client counted only its own attempts when it decided that a request could not run. Rust had the same code.

**Fix.** Once any caller has left with an unknown outcome, so do the others, unless the request is invalid at every replica. The alternative was to mark the request as dropped, and have `resolve` send only its caller's items. That needs an atomic exchange between the two, since a resolve may be under way on another client.

**Tests.** `a_payment_that_another_caller_can_resend_is_not_said_never_to_have_run`, and one of the same name in Java.

**Cost.** Such a caller gets an unknown outcome, where it got `Precondition`.
