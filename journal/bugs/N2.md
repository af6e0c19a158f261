# N2: an older replica drops the fields that it does not know

**Status:** fixed

**Found by** an independent test of the clients, by a model.

**How it showed.** A firm hold became an ordinary one, funding counted as a payment, an attachment was lost, and incoming holds were the outgoing ones. A retry of such a payment was then told that nothing ran.

**Cause.** Protocol Buffers skips unknown fields, and only the newer replica checked the level.

**Fix.** Each client reads the replica's release from its status, and fails with `Precondition` instead of sending such a field. Replicas refuse unknown fields at any depth, by code that is generated from the proto.

**Test.** `an_older_release_is_sent_no_field_that_it_would_drop` (deleted in 29550a5a), its twins in Python and Java, and `a_protobuf_field_that_the_replica_does_not_know_is_refused_at_any_depth`.

**Cost, and what is left.** One test of an empty list for each transfer. Below level 4, Python and Java make a status call before each such request, since their channels reconnect unseen. The client does not try another replica.
