# K45: clients believe a replica's certificate after it is denied

**Status:** open

**Found by** a review of the known limits, by a model.

**How it shows.** A replica gets a new certificate, and the old one is denied. Another cluster starts with the old one, at one of a bank's addresses, and tells that bank that its account does not exist.

**Cause.** Clients have no deny list. Nor does removing or rebuilding a member deny its certificate.

**A fix, not yet tried.** Give clients the roster and the denials, and deny a certificate on removal.

**Test.** `known_bug_k45_a_client_refuses_a_replicas_certificate_that_has_been_denied`. It does not cover removal.
