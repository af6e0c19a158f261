# Denying the replicas' own certificates

A logged denial of three voters' certificates left no quorum to undo it ([T7](bugs/T7.md)).

| Option | Verdict |
|---|---|
| Count the certificates of the open links | Begun, and wrong. A link keeps its first certificate, so it refused the usual "renew all, then deny the old ones" |
| Dial again after each renewal, and then count the links | Each renewal could cost a change of primary, and the previous release does not dial again |
| Never deny a certificate that is in use | A machine in an attacker's hands could not be shut out by the log |
| Do not enforce denials that leave no quorum | It lets a stolen key back in just when the cluster is weakest |
| **Make a handshake with each voter, and read its present certificate** | Chosen. It needs no new message, so it works beside the previous release |

A voter that does not answer counts as lost. The handshake ignores the deny list, or a replica with three peers in its own file would see none of them.

**Checks race.** Three operators can each deny one voter at once, and each check passes. So the request is tied to the revision of the denials that it was checked against.
The primary already ignored writes from an older revision. The frontend now hands such a request back to be checked again, where it would have resent it, and a batch has at most one.

A denial needs no second person, so approvals are no way round this. A replica of the previous release does not check.

**The decision has since moved into the core.** The server had counted the certificates itself, so the simulator ran only the check of the revision. Now the server only dials,
and offers the request again with each answer. The replica counts, against the denials and the roster that it has at that moment, which are also the revision that it forwards with.
