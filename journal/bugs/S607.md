# S607: a payment is refused for good just as a load becomes possible

**Status:** fixed

**Found by** the simulator, in one of 300 fresh seeds (7100244).

**Cause.** [U18](U18.md)'s fix holds transfers back while a load could begin, and judges that by the applied state. A ledger at level 5 cannot load. So with no account, a transfer that was sealed behind the raise to level 6, and before the raise was applied, was logged and refused.

**Fix.** On such a ledger, requests wait until the raise has been applied. The first attempt waited behind the primary's own controls, which a raise is not, and the test still failed.

**Test.** `no_payment_is_logged_behind_the_raise_that_lets_a_load_begin`, which failed without the fix.

**Cost.** None once there is an account. A ledger at level 5 with no account still refuses transfers for good, so raise it before any bank is pointed at it.
