# K62: a renewal that drops a host raises no alert

**Status:** fixed

**Found by** a review of the known limits, by a model.

**How it showed.** A replica took a certificate that lacked a host which the old one had. Clients that dialled that host were locked out, and `mendlog status` did not say so.

**Cause.** `CertificateUnfitForClients` was only a line in the log.

**Fix.** The replica keeps the reasons, also for a certificate that was unfit at the start. They are warnings in the status, which fail `status --wait`, and a metric with an alert. It remembers every host that it has had, so a second renewal does not hide the first.

Refusing the renewal was rejected: hosts are dropped on purpose too, and the old certificate may be about to expire. A restart forgets the old hosts, so a host that is dropped while the replica is stopped gets no warning.

**Test.** `the_status_says_that_a_renewal_has_dropped_a_host`, which was an expected failure, and `a_renewal_that_drops_a_host_is_taken_with_a_warning_that_names_it`.

**Cost.** To drop a host on purpose takes a restart.
