# Denials in the log

The deny list was a file on each replica. A replica that was down when a bank was denied let it pay, and `status --wait` passed.
With CR line ends, a comment hid every later line, and UTF-16 hid them all. To survive a typo, each replica also kept a copy of
the list and sent it to its peers, and [E44](bugs/E44.md) was still open.

The goal: once a denial has been answered, nothing that it covers and that is sent later runs, at any replica.

## Where to enforce it

A replica forwards writes without having applied the log. So it is not enough for each replica to close connections when it applies a denial.

| Option | Verdict |
|---|---|
| A ledger rule that refuses a denied bank's entries | Exact for banks, but a payment's entry has no certificate. The bank could also go on filling the log |
| Forward each request with its certificate, for the primary to check | 20 bytes and an allocation for every request, for something that changes a few times a year |
| A linearizable read when a connection opens | Misses a connection that was opened before the replica fell behind |
| The primary ignores a peer whose gossip is from before the denial | No new message, but gossip is not ordered with forwarded writes, and every bank would wait for a round of it |
| **The frontend checks, and says which revision of the denials it used** | Chosen. A call costs two look-ups in a set that is usually empty, and a forwarded message eight bytes once anybody has been denied |

Three more holes turned up while reasoning about the last option. `crates/sim/tests/cluster/denials.rs` has a story for each.

1. A lagging frontend holds the denied call, catches up, and then forwards it with the new revision. So open calls are checked again at each revision.
2. A backup can answer the operator before the primary has applied the denial. So the primary seals nothing after a denial until it has applied it, and then drops its queue.
3. A new primary may have a denial in the log that it has not applied. So it seals nothing until it has applied its view's first log. That can add up to one
   commit to a failover, since answers waited for that log anyway. It was not timed on real machines.

The primary first was to reject stale writes. Every bank would then have seen errors at each denial, so it drops them, and frontends send them again as soon as they apply the denial.
The cost is that a replica which cannot apply the log cannot forward either, once it has missed a denial. Its clients time out and move on.

Reads need nothing new: they wait for the read index, and are rejected with the other open calls. A feed that is already open ends when its connection is closed, by another thread.

## The file

It stays, because it works without a quorum, and is how an operator keeps out a replica's old certificate. Each replica logs the lines that the log lacks.

- **Removing a line lifts nothing.** An editor that truncates the file before writing it, or one machine with an old file, would let a bank back in everywhere.
  With adding only, an old file errs towards denial.
- **`operator` and `replica-I` are never logged.** One line on one machine could otherwise lock out the only caller who can undo it, or the quorum. A serial number is safe to log, since a new certificate gets round it.
- **The copy on the data disk is gone.** From level 4, a replica with peers starts with an unusable file and relies on the log. Before level 4, or alone, it does not start.
  That is as safe as the copy was, but a typo now keeps such a replica down. The list is still sent to peers of the level 3 release, which rely on it.
- An unusable file at a start does lose `operator` and `replica-I` lines, which the copy kept. A replica also knows no logged denial until it has loaded its state, so until then a denied
  certificate can read its status, and a denied replica's certificate is kept off the peer port only by the file.
- **A file in an unmarked encoding is refused whole,** by a running replica too. Every denial that was in force stays, and the status names the file and the cause. It used to say only that the file must be fixed
  before a restart, which hid that a new line was not in force. It now says so. Refusing every bank meanwhile would let one editor's mistake stop all payments.
