# C19: a hold expires early after the primary is suspended

**Status:** open, untouched

**How it showed.** With one site down, the primary was suspended for 20 s with both its clocks stopped. A hold of 15 s that reached it on waking
expired within 2 s.

**Cause.** The primary stamps a hold with upper readings of its peers' clocks that were taken before the pause. Nothing local shows the pause.

**Fix.** None yet. The stamp needs readings taken after the hold arrived, which is a round trip before each batch of holds. Having backups withhold
their acks is not enough, since the next view keeps the primary's batch.

**Test.** `known_bug_c19_a_hold_that_a_suspended_primary_stamps_on_waking_lasts_its_timeout`

**Cost.** None yet.
