# Identity

Until this, anyone who could reach a port could move anyone's money. `docs/security.md` says what holds now; this is why.
Every figure here is from a 32-core machine that others were keeping at a load of 55 to 130, so trust none closely.

## Where the name goes

| Option | Why not |
|---|---|
| The subject's common name | A company's CA usually has rules of its own for it, and it has no room for the cluster |
| A DNS name such as `bank-17.harrowgate` | It mixes identity with the names that clients dial, and a cluster's name need not be a DNS label |
| A private extension | Many CAs cannot be made to write one, and `openssl x509` shows it as hex |
| **A URI, `urn:mendlog:harrowgate:bank-17`** | Chosen. Any CA can write it, and its last word is also the file's name and the shut-out line |

A certificate with two such URIs is refused, and so is `bank-017`: whoever vets a request should see what it grants.
Peers check that URI and no host name, since the contract lets addresses change and differ.

## Shutting out

A CRL is the standard way, and rustls reads them. But writing one takes the CA's key, which should be hard to get at,
at the very moment when one is in a hurry; it names certificates, where an operator means a bank; and it does nothing
about a connection that is open. So it is a text file, and a thread that looks at every open connection once a second.
The same look closes those whose certificate has expired or whose CA has gone.

- Polling, not a signal: it works the same when a secrets agent swaps a symbolic link, and nobody can forget the second step.
- Serial numbers, not fingerprints. Given an ECDSA signature (r, s), anyone can make (r, −s), which is as valid and
  gives the certificate another fingerprint.
- Not in the log. That would reach all six at once, but could not be used while the cluster refuses writes, nor against a
  peer. The cost is that an operator can miss a replica; `mendlog_shut_out_lines` shows it.

## Crowding out

A limit for each bank has no good value: 16,384 connections over 900 banks is 18 each, too few for the largest, and
anything higher lets a few dozen fill the house. So there is no limit until it is full, and then the caller with the most
loses its oldest.

A wrong guess: that a lobby of N seats holds at most N descriptors. A connection that is thrown out closes only when its
thread next runs, and the thread that accepts ran ahead. The test with 300 descriptors and 1,200 hostile connections passed
once and then failed with "too many open files". Now a seat is free only when its socket has closed.

## What TLS costs

`scripts/measure-tls.sh rate`, six replicas and the benchmark on one machine. The aim is to keep 80% of the rate.

| Load | Runs | Plain, a second | With TLS | Medians' ratio | Replicas' processor time, TLS over plain |
|---|---|---|---|---|---|
| 200 clients, 4 single transfers in flight | alternate | 69,800; 32,200; 33,100 | 24,900; 27,200; 30,000 | 0.82 | 1.6 |
| 64 clients, 1 in flight | at the same moment | 4,160; 4,310; 4,290 | 4,100; 4,110; 4,480 | 0.96 | 1.03 |
| 8 clients, batches of 8,000 | at the same moment | 376,000; 376,000; 313,000 | 353,000; 273,000; 364,000 | 0.94 | 1.05 |

The first row is of an earlier build, and its 1.6 has not been explained.

Alternate runs were close to useless under that load: plain alone ranged from 32,000 to 70,000. Running a plain and a TLS
cluster at the same moment gives both the same weather.

## A rolling restart

`scripts/measure-tls.sh restart` stops and starts all six in turn under load, with TLS. In number order the primary
moves up to five times. The aim is no pause over 300 ms.

| Load | Longest pause, each run | Longest wait of any one transfer |
|---|---|---|
| 20,000 single transfers a second, 200 clients; an earlier build | **310**, 115 ms | 11.3, 2.6 s |
| The same, later builds | 53, 59, 48, 68 ms | 2.0, 1.3, 1.5, 0.8 s |
| 20,000 a second in batches of 20 | 53 ms | 0.39 s |
| 2,000 a second, data in memory | 140 ms | 0.53 s |

No run lost, failed or misreported a transfer. In the one run whose logs were read, a hand-over took 5 to 17 ms. The run that
missed was on a machine whose load had just doubled to 110, and nothing was changed to mend it. A pause is a time in which *nobody*
is answered; single transfers waited far longer, and how much of that is the machine's doing is not known.

## The console's view of the cluster

Each replica times only the calls that came to it, so a console with its own figures alone can show an idle cluster at
full load. The page could ask all six, but would need their HTTP addresses and a way to each; the protocol's gossip could
carry histograms, but then the simulator and the deterministic core would carry them too. Instead replicas send each other a few hundred bytes
of vitals a second on the bulk links, beside the protocol. Histograms are merged, so the p99 is the cluster's own, and not an
average of six.

## Following the procedures

The commands of `docs/operations.md` were cut from the page and run, under load, against six replicas that each had
their own mounts, user and `/etc`, with tmpfs for disks. There was no systemd to run, so a script stood in for `systemctl` and
ran the unit's `ExecStart`; the unit's sandbox has only been through `systemd-analyze`. That changed two things:

- The page said that with three disks left nothing can be done. By accident a run had three, and the cluster came back
  as soon as empty replicas joined: three that have never restarted may vouch for the log. So the worst thing to do then is
  to restart one, and the page now says so.
- A restarted replica was ready while it was still 865,000 entries from the end of its replay, so a rolling restart would
  have moved on and a load balancer would have sent it reads. Readiness now looks at lag.
