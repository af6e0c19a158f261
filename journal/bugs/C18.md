# C18: a stopped replica's old clock reading counted for ever

**Status:** fixed

**How it showed.** Two clocks went a day fast. Their replicas were stopped and the clocks corrected. Later one other clock went fast, and an hour's
hold expired at once.

**Cause.** The lower bound on the time counted a peer's samples whatever their age, so readings from different times added up to three wrong clocks. A
delayed message could do the same.

**Fix.** A sample counts only while the ping that it echoes is recent. To keep serving holds when right clocks fall silent, a replica remembers the
lower bound itself, which stays true, instead of the readings. Random runs now set different clocks wrong in turn, and the checker counts the clocks
that are wrong at one time.

**Test.** `a_silent_peers_clock_that_was_wrong_does_not_count_beside_one_that_is_wrong_now`,
`gossip_that_was_delayed_from_when_a_clock_was_wrong_does_not_count`

**Cost.** A peer's clock counts one round of gossip later after a start. Clocks that are wrong within about 2 s of each other still count as wrong
together, since no reading is instant.

**Review.** It held with pairs of clocks wrong in turn, beside a stopped replica or a cut link. No test needed the remembered bound, so
one was added: `a_new_primary_remembers_the_time_that_silent_peers_had_confirmed`.
