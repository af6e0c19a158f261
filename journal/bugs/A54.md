# A54: replacing the CA counts as two changes of environment

**Status:** fixed

**How it showed.** In the review of [A30](A30.md). The documented steps change the CA file twice, and after two changes a cold start can wait ([A56](A56.md)).

**Cause.** The digest covered the whole CA file.

**Fix.** It covers the public key of the CA that issued the replica's own certificate.

**Test.** `replacing_the_ca_changes_a_replicas_environment_once`

**Cost.** None.

**Review.** Two CAs with the same subject both counted while both were trusted: [A119](A119.md). On real processes, three recoveries in a row, each followed by new addresses and a new CA, all served.
