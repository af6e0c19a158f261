# A163: a copy's payment replaces one that an earlier release has acknowledged

**Status:** open, tried and failed

**How it showed.** It is [A53](A53.md), in a cluster of which some replicas run an earlier release.

**Cause.** A primary of that release answers as soon as it has four acks. Its backups cannot be asked to record a commit point without applying and showing it.

**Fix.** None is possible. A53's page proves that no rule for choosing a log helps, so the disks must differ before the answer. An earlier release does not make them differ, and
it must be able to lead, and to form a majority with this one, for an upgrade with no stop. Once every replica runs this release, the protection holds at any level.

**Test.** `known_bug_a163_a_copy_replaces_no_payment_that_the_previous_release_acknowledged`

**Cost.** None.

**Review.** The proof holds while an earlier release leads, or is needed for a majority. A primary of this release also counts such a replica's ack when four others could record.
Waiting for those first would make the bug rarer, but could not close it, since two of them may be down.

A second review agrees that it cannot be closed: a candidate of the earlier release takes the copy's log whatever this one does, and two holders among four prove nothing.
The proof does not cover one narrower case, which is the one that the test shows: every replica is upgraded before the cold start, and four or more of its disks hold the payment.
A candidate could then refuse a log that lacks, by hash, what a majority holds in one view. That was not tried. It needs new comparisons in the view change, on the copy's own replica too,
and must not stall beside half-copied logs, which keep their old log view. It would help only if this release has committed nothing before that start.
