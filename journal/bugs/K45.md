# K45: clients believe a replica's certificate after it is denied

**Status:** open

**Found by** a review of the known limits, by a model.

**How it shows.** A replica gets a new certificate, and the old one is denied. Another cluster starts with the old one, at one of a bank's addresses, and tells that bank that its account does not exist.

**Cause.** Clients have no deny list.

**The part that is fixed.** A removed member's certificate still opens a link, so that the member can be told to exit. Replicas also heeded what it said: one made-up roster made a voter
that was outside a view exit as removed. They now take no roster, address or console sample from it, and send it no sample, which has each bank's traffic.
`crates/cli/tests/cli/removed_members.rs` shows that. Logging a denial at the removal would not do: the serial number of a member that is down is unknown, and it could no longer be told.

**Why the rest is open.** A new client hears only from whoever answers at its address, so no list from the cluster can protect it. A running client could learn the denied serial numbers from the status.
That has not been built, and Python's gRPC does not show a client the server's certificate. A certificate that names only its own machine's hosts is of no use once those leave the banks' lists.

**Test.** `known_bug_k45_a_client_refuses_a_replicas_certificate_that_has_been_denied`.
