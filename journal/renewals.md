# Which renewals a replica refuses

## The problem

J2. A replica verified its own certificate only as a peer verifies a caller. A review's script renewed one with a certificate that lacked
`serverAuth`, and with one that had no host. Both were loaded, the metrics stayed healthy, and no client could connect anew. Open connections
survive a renewal, so all six replicas could be spoilt before anyone noticed. The expiry metric also read only the leaf: 365 days, with an
intermediate that had one day left.

## Options

These were reasoned about, and only the chosen ones were built. The checks run when a file changes, so no payment pays for them.

| Option | Verdict |
|---|---|
| Refuse at a start too | No. The released binary starts with such a certificate, so an upgrade would lose a voter. A start warns |
| Refuse every reload that has a flaw | No. The CA file, certificate and key are loaded together, so a replica that started with a flaw could neither drop a stolen CA nor renew like for like |
| Refuse a flaw that the certificate in use does not have | Chosen |
| Refuse a renewal that drops a host, or all the old hosts | No. That is also how a mistyped host is corrected, and behind a proxy the replica cannot know what clients dial. It warns, and names the hosts |
| Leave it all to rustls's check of a server | Not enough. That ignores key usage and accepts Ed25519. The review saw Python and Java fail on Ed25519. TLS 1.3 requires `digitalSignature`; the clients were not run against a certificate without it |

The expiry is the earliest among the certificates in the replica's file and the CA that issued them, since `ca.pem` is often a subordinate CA.
Other trusted CAs are left out, or an old CA would raise the alert while it is being replaced. A needless certificate in the replica's file does
count: the alert then comes early, and removing the certificate ends it.

## What remains

A restart loads a renewal that was refused for the clients' sake, with a warning. `MendlogTlsFileUnusable` fires until then, but no alert does after.
