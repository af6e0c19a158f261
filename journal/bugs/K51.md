# K51: banks' caps are shown without a certificate

**Status:** open

**Found by** a review of the known limits, by a model.

**How it shows.** With TLS and `--bank-metrics`, anyone who reaches `--http` reads each bank's cap.

**Cause.** That port has no TLS, and asks for no certificate.

**A fix, not yet tried.** Ask for a certificate, or refuse such a port off loopback without a flag.

**Test.** `known_bug_k51_a_cluster_with_tls_shows_no_cap_to_a_caller_without_a_certificate`. It runs on loopback, so the second fix would need another test. It does not cover `http://` stores, or a rehearsal with `--insecure`.
