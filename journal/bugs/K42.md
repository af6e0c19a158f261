# K42: just after a raise from level 3, an operator's transfer has no author

**Status:** fixed

**Found by** the project's own review of roles, by a model.

**How it showed.** In the simulator, a transfer that a backup forwarded while the raise was in flight was logged after it with no certificate. After a raise to level 5, its ID would not have been shared with its bank.

**Cause.** The frontend left the author out by the level that it knew of.

**Fix.** The primary decides as it seals the batch, and seals none while such a raise is unapplied. A frontend still leaves the author out for a primary of the previous release, which would log it at any level. Refusing an entry with no author was not possible, since none has one without TLS.

**Test.** `a_transfer_that_is_logged_just_after_the_raise_to_level_4_has_its_author` (deleted in 5f67beb5)

**Cost.** Payments pause for one commit, once in a ledger's life.
