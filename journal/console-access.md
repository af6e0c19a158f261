# Who may see the banks in the console and the metrics

## The problem

The console was to gain each bank's traffic and refusals. That is commercially sensitive, and the console's port, `--http`, has no TLS.
Reading its `/metrics` showed that the leak was already there: twelve metrics had a `bank` label.

## Options

| Option | For | Against |
|---|---|---|
| Mutual TLS on `--http` | One port, one rule | Health probes often cannot present a certificate. Prometheus would hold the operator's key, which can move anyone's money |
| A token or password | Easy in a browser | A second kind of secret to issue and withdraw, sent in clear text |
| A fourth kind of certificate, which may only read pages | Safe for Prometheus | One more identity in the handshake, the deny list and `mendlog certs`. Still worth adding if sites ask for it |
| Serve the pages on the client port too, and sum the banks on `--http` | Reuses the handshake, the deny list and the limits. Probes and every alert work as before | An alert no longer names the bank |

We chose the last. `--bank-metrics` puts the labels back on `--http`, for a site that trusts its firewall more than it trusts Prometheus with
the operator's key.

## What followed from it

- A browser presents an imported certificate on behalf of any site that it has open. The API's content types already need a
  preflight, which fails. We did not want money to rest on that alone, so a call by the operator that has an `Origin` header is refused.
- The console shows the whole cluster, so the banks' figures travel on the peer links, which have TLS. They go in every fifth
  sample, because with 900 banks they are most of its bytes.
- Events are shown without a certificate, so they name a store of the archive by its number and not by its URL.

## Wrong guesses

- We expected a primary's resignation to reach the other consoles with its next sample. A primary that is told to stop exits before
  that, and the view change would have been blamed on silence. It now sends a last sample on the live links.
- We first ranked "a disk is nearly full" above the other problems. The browser test's cluster had seven hours of disk left, and
  that hid a silent replica and a failing archive. The verdict now shows both.
