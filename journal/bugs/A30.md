# A30: in a cold start, a copy that extends an idle cluster's log wins the view change

**Status:** open, tried and failed

**How it showed.** It is what [A5](A5.md) leaves. The real cluster commits nothing after its disks are copied. The copy takes a
payment. One of its disks then joins a cold start of the real replicas, and its log is chosen.

**Cause.** Five disks end at one head, and the sixth extends it. The disks are the same, byte for byte, if the real cluster
committed that payment on four replicas while two were down, and three of the four were then rolled back. The guarantees promise
that three old disks among six witnesses are survived, so there the sixth must win.

**Fix.** No rule that reads only the disks can do both. Waiting instead would break the promise about old disks. It would take an
identity that is not copied with the disks, such as one that the operator gives each site, logged in every view.

**Test.** `known_bug_a30_a_copy_that_extends_an_idle_clusters_log_does_not_win_a_cold_start`

**Cost.** None.

**Review.** It is impossible from the disks alone: the two cases are the same bytes, and with only four replicas answering, the real one
needs just one old disk. With an identity for each site it is only hard, since that is a new setting and a new kind of entry.
