# K51: banks' caps are shown without a certificate

**Status:** fixed

**Found by** a review of the known limits, by a model.

**How it shows.** With TLS and `--bank-metrics`, anyone who reaches `--http` reads each bank's cap.

**Cause.** That port has no TLS, and asks for no certificate.

**Fix.** With TLS, `--http` shows no amount, even with `--bank-metrics`. Refusing that flag off loopback would have stopped upgraded replicas from starting, and left every local user the figures.
An `http://` endpoint off loopback, which the environment can supply unasked, needs `AWS_ALLOW_HTTP=true`. The previous release ignores that variable, and would refuse a new option in the URL.
The rehearsal's runbook uses certificates of its own.

**Test.** `a_cluster_with_tls_shows_no_cap_to_a_caller_without_a_certificate` and `an_unencrypted_store_that_is_not_on_loopback_must_be_allowed`.

**Cost.** Alerts on headroom need a monitor's certificate, and an unencrypted store needs the variable before the upgrade.
