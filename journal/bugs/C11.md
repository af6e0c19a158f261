# C11: the Rust client takes a broken TLS session for proof that a control did not run

**Status:** fixed

**How it showed.** One bit of a TLS record was flipped while `account freeze` waited. The command said that a certificate was
refused, and the account was frozen.

**Cause.** A fatal TLS alert and a replica's `UNAUTHENTICATED` were one kind of failure, which counted as proof.

**Fix.** They are two kinds, and only the answer from the replica is proof. Java and Python already told them apart.

**Test.** `a_tls_session_that_breaks_after_a_control_is_sent_leaves_its_outcome_unknown`

**Cost.** None.

**Review.** Its script passes. A shared case now holds all three clients to it.
