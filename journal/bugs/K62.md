# K62: a renewal that drops a host raises no alert

**Status:** open

**Found by** a review of the known limits, by a model.

**How it shows.** A replica takes a certificate that lacks a host which the old one had. Clients that dial that host are locked out, and `mendlog status` does not say so.

**Cause.** `CertificateUnfitForClients` is only a line in the log.

**A fix, not yet tried.** Show it in the status and a metric, fail `status --wait`, and alert.

**Test.** `known_bug_k62_the_status_says_that_a_renewal_has_dropped_a_host`. It does not cover a restart on an unfit certificate.
