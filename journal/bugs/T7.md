# T7: one operator can deny so many replicas that nobody can undo it

**Status:** open

**Found by** an independent test of the scheme's rules, by a model.

**How it shows.** `access deny` with the serial numbers of three serving replicas is accepted. No quorum is left to log `access allow`.

**Cause.** Nothing compares a denial with the certificates that the replicas use.

**A fix that would be wrong.** A replica knows the serial number of each link, so we began to refuse a denial that covers too many links. But a link keeps
the certificate that it was made with. That rule would refuse the usual order of renewing every certificate, and then denying the old ones. A fix must first
learn each replica's present certificate, for example by dialling again after a renewal. It must also cover approvals, and lines of `--deny-list`.

**Test.** `known_bug_t7_a_denial_that_would_leave_no_quorum_is_refused`
