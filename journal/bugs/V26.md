# V26: a replica that missed the end of a denial does not rejoin while that replica leads

**Status:** open

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** A replica was down while the denial of another's certificate was ended. That other became the primary, and the first did not rejoin. Payments went on with one replica fewer. 0.4.0 does it too.

**Cause.** It enforces the denial in its own log, and learns of later entries only from the primary that it refuses.

**Fix.** None was tried. It would have to catch up from a backup, or have the lead moved. `mendlog hand-over` does that by hand.

**Test.** `known_bug_v26_a_replica_that_missed_the_end_of_the_primarys_denial_rejoins`
