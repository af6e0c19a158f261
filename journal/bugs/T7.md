# T7: one operator can deny so many replicas that nobody can undo it

**Status:** fixed

**Found by** an independent test of the scheme's rules, by a model.

**How it shows.** `access deny` with the serial numbers of three serving replicas is accepted. No quorum is left to log `access allow`.

**Cause.** Nothing compares a denial with the certificates that the replicas use.

**Fix.** A denial of certificates is logged only if [a quorum presents other ones](../denying-replicas.md).

**Test.** The three tests in `crates/cli/tests/cli/denied_replicas.rs`, and `of_denials_that_were_checked_at_one_revision_only_one_is_logged`.

**Cost.** Denying a serial number takes a read and a handshake with each voter. The primary compares each request's sender once more as it seals a batch.
