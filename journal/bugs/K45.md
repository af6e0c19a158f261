# K45: clients believe a replica's certificate after it is denied

**Status:** open, for the project's own clients

**Found by** a review of the known limits, by a model.

**How it shows.** A replica gets a new certificate, and the old one is denied. Another cluster starts with the old one, at one of a bank's addresses, and tells that bank that its account does not exist.

**Cause.** Clients have no deny list.

**The part that is fixed.** A removed member's certificate still opens a link, so that the member can be told to exit. Replicas also heeded what it said: one made-up roster made a voter
that was outside a view exit as removed. They now take no roster, address or console sample from it, and send it no sample, which has each bank's traffic.
`crates/cli/tests/cli/removed_members.rs` shows that. Logging a denial at the removal would not do: the serial number of a member that is down is unknown, and it could no longer be told.

**Why the rest stays.** See [the two histories](../limits-of-knowledge.md#a-replicas-stolen-certificate). A short life bounds the harm, and `docs/keys.md` has the steps.

**Test.** `a_stolen_certificate_is_of_no_use_once_it_has_expired_and_renewals_need_no_restart`

**What could be fixed.** The two histories are about a new client that has reached nobody else. One that has reached the cluster since the denial could know of it:
`known_bug_k45_a_client_that_has_reached_the_cluster_distrusts_a_denied_replica`. These designs were worked through, and none was built.

| Design | What stops it |
|---|---|
| Each status lists the denied certificates, and a client refuses those | The thief's status lists the honest replicas'. A client that meets the thief first would then refuse the real cluster until it restarts, which is worse than now |
| Believe the side with more distinct certificates | It is sound while the thief has fewer keys than the client has met replicas. But a client reads a status only when it connects, so it must also poll. Python's gRPC shows no server certificate, and a command lives too briefly to learn anything |
| The CA signs a list, which the replicas hand out | The thief cannot forge it, so this is the one to build. A denial would then need the CA's key, which is kept offline, while `access deny` must be quick. It needs a new command and field, and a verifier in each of three TLS stacks, and still leaves Python out |
| A deny list in each client's settings | It protects nobody by default, and 900 banks can as easily be sent a new CA, which works today |
