# B83: two small lost objects make a whole store of intact payments unrestorable

**Status:** fixed

**How it showed.** Found in review of [B79](B79.md). With each store's identity object and origin damaged or gone, a restore said "the archive holds no ledger", even with
every disk given to salvage. No command could get the payments out. A store that had lost them beside a sound one was called empty, and its later payments were left out.

**Cause.** Only those objects hold the cluster's name, size and geometry, and only they showed that a store was in use.

**Fix.** A store with a ledger's keys is in use. If no store has an intact identity, the error says so, and `mendlog archive identify` writes one from what the operator gives.
A restore does not guess the geometry. The error for a lost origin now gives a way out even if that has no copy.

**Test.** `payments_can_be_restored_from_stores_that_have_lost_every_copy_of_their_identity`, `a_store_that_has_lost_its_small_objects_is_not_taken_for_an_empty_one`,
`a_store_that_has_lost_every_copy_of_its_identity_can_be_given_another`, `an_empty_object_stands_in_for_a_lost_origin_that_has_no_copy`

**Cost.** One more command.

**Review.** A wrong geometry made a restore short with no warning: [B85](B85.md).
