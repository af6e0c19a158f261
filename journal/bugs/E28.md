# E28: `resolve` never ends once an ID has left the window

**Status:** fixed

**How it showed.** A repeated payment was logged as a duplicate. A day later, every `resolve` of it gave an unknown outcome.

**Cause.** All three clients looked for the ID's owner only in the window. They would also have taken a later entry with that ID
for the owner, and reported its outcome.

**Fix.** They ignore entries that are newer than the request, and search the archive for missing owners: from the transfer's date,
and then from the start. For a transfer with no date, that search of all history may outlast the deadline. Each `resolve` sends the same
query, so the replica goes on where it stopped.

**Test.** `a_repeated_payment_is_resolved_after_its_first_entry_has_left_the_window`,
`test_a_duplicate_gets_the_outcome_of_an_owner_that_has_left_the_id_window` (deleted in 29550a5a),
`aDuplicateGetsTheOutcomeOfAnOwnerThatHasLeftTheIdWindow`, `each_resolve_repeats_the_same_search_although_the_id_window_moves` (deleted in 29550a5a), and a shared case

**Cost.** Resolving a transfer with no date, after the window, may take many calls.

**Review.** The search ended at the window's start, so it began again whenever that moved, and one that outlasted an epoch would never have finished. It now has no end time.
The first test had been a race: in 5 of 600 tries, a replica answered after SIGSTOP was sent. The tests now wait until it has stopped.
