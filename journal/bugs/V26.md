# V26: a replica that missed the end of a denial does not rejoin while that replica leads

**Status:** fixed

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** A replica was down while the denial of another's certificate was ended. That other became the primary, and the first did not rejoin. Payments went on with one replica fewer. 0.4.0 does it too.

**Cause.** It enforces the denial in its own log, and learns of later entries only from the primary that it refuses.

**Fix.** The primary's dialer sees the TLS alert with which that replica refuses it, and tells the core. The primary then hands over to a backup that has all its links and that one too.

| Not chosen | Why |
|---|---|
| Hand over for any one missing link | It breaks the promise that one backup with a bad link disturbs nobody |
| Drop the denial if enough peers hear that primary | They may hear it under a new certificate, while the denied one is a thief's |
| Catch up from a backup | A second way to receive the log, for one rare case |

**Cost.** One view change, a second or two after the replica starts. A `replica-I` line in one replica's file now also moves the lead away from that replica.

**Test.** `a_replica_that_missed_the_end_of_the_primarys_denial_rejoins`, `a_primary_hands_over_once_for_a_voter_that_refuses_its_certificate_but_not_for_one_cut_link`
