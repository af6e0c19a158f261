# What a verified receipt means, and who can sign one

## Success must mean that money moved

`receipt verify` exited with 0 for anything authentic, and the manual told callers to check four fields. Any payer can get the receipt of a refused payment
or of a voided hold, so `receipt verify && release-the-goods` gave goods away.

A flag such as `--payment` would have broken nobody, and left the default unsafe. So the old name became the strict one in the command and the three libraries, and the
other proofs got names of their own. A script that verified refusals or checkpoints now fails loudly, with the new command in the message.
The conformance run tries every shared vector both ways in each library. The Go verifier in `testing/` checks only the standard formats, and does not decode entries.

## A copy of the disks must not sign

The key was in the data directory unless `--receipt-key` was given. A staging copy signed a test payment that the real keys verified.

| Option | Verdict |
|---|---|
| Require `--receipt-key` with TLS | Every upgrade would need new keys at every bank first, or a tool to export the old ones |
| Derive or encrypt the key with the TLS key | Renewing a certificate while the replica is down would lose it |
| Derive it from the peers' addresses and the CA | Moving one machine would change all six keys, and no new receipt would verify |
| **A file beside the TLS key, which the replica makes, and moves an old key into** | Chosen. The published keys stay valid, and the key outlives a disk |

The level 3 release reads only the data directory, and would make a new key after a rollback. So the old file is erased only at level 4. Until then it is marked with the
replica's environment, in padding that the old release ignores, and a replica that starts elsewhere does not use it. Without TLS there is nowhere else to keep a key, so that mark
is the whole defence: at other addresses the replica derives another key, and gets the first back if it returns.

The mark prevents accidents, and nothing more. A backup from before the upgrade holds the key for ever, and only replacing the key cures that.

## The details at level 6

[The design pages](../docs/design/README.md) have the main rules. These are the exact thresholds and corner cases, as of 10 January 2027.

### Keys

With TLS, a replica's key is a PEM file outside its data directory, so a copy of that directory cannot sign. Unless the operator supplies the file,
the replica makes it once level 2 is in force, and flushes it before it signs. If the data directory has a key, that key goes into the file. The data
directory's is erased at level 4, when no rollback can need it.

Without TLS, the key is in the data directory. No peer can repair that file, so it has three copies half a megabyte apart. Every five seconds they are
read from the device, and damaged ones are rewritten from memory. A new key is made only at a start that can read the file and finds no intact copy.

A key in a data directory records its *home*: a digest of the peers' addresses and the CA. A replica that is started anywhere else signs with another key.

Each signature carries its public key between peers, and each verifier decides which keys count. No verifier takes a key from the cluster unasked, since whoever
controls the cluster could then replace the keys that are meant to hold it to account.

A key is named after a seat, so a successor's is one more line for that seat. `mendlog member replace` logs it as a `MemberKey`, whose receipt is the bank's proof.
The ledger accepts one such entry for each successor that has a seat, so the operator's certificate cannot add a key without a member that has caught up.
Signatures are not stored, so the command saves the proof before it replaces another member.
