# Retired receipt keys

A bank's list kept every key for ever, so four discarded machines could sign a false receipt ([K43](bugs/K43.md)). Offline, a receipt that only retired keys have signed
looks the same whether it was made then or now. So one list cannot both accept all old receipts and refuse all such forgeries.

| Option | Verdict |
|---|---|
| Give each key a last position | A forger picks an earlier position. It also changes the list's format, which stock tools read |
| Delete a key when its successor's is added | A receipt with four signatures fails after one replacement, and existing lists stay unsafe |
| Require a majority of current keys | The same loss of old receipts |
| **Require one current key among the majority** | Chosen. An old receipt lasts until its last signer leaves |

One is enough, because whoever controls a running replica can already send any payment and get a real receipt.

"Current" is a seat's last line. Both documented ways to extend a list append, so existing lists are protected by upgrading the verifier. The price is that a list must not be sorted.
That matters only once a majority of the seats have several keys.

The first draft would have made `add-keys` fail on proofs that it had added before, once their signers had retired. A proof of a key that the list has now needs no current signer.

An old receipt can still be confirmed: `receipt checkpoint --trusted` proves that the current tree extends its tree.

## Keys in old copies

[K44](bugs/K44.md) replaces a key that has been in a data directory. Logging the new key under the old signatures would spare banks nothing, since they must still add it,
and whoever has the copies could forge that proof.

0.4.0 moved such keys without replacing them ([W212](bugs/W212.md)). Its files are known by their lack of a checksum line.

| Replace a key | Verdict |
|---|---|
| If the ledger began below level 4 | Misses a ledger that began at level 4 without TLS, and turned it on under 0.4.0 |
| If 0.4.0 wrote it, at the first start of this release | Receipts would stop verifying in the middle of an upgrade, and a rollback would not undo that |
| If its file has no checksum line, from level 6 | Would overwrite a key that an operator has made with OpenSSL, and put in the replica's own file |
| **The same, but only if the ledger began below level 5** | Chosen. It also replaces keys of 0.4.0 that were never exposed, since nothing shows which were |

A replica that writes its file again, after the operator has deleted it, keeps the line off. 0.5.0 did not, so a key whose file it rewrote is missed.

## Old proofs

A proof shows that a key was current once. Added to a newer list, it displaced its own successor ([W96](bugs/W96.md)).

| Option | Verdict |
|---|---|
| Order keys by their members' numbers | Standby 7 may be seated before standby 6, and one member can have two keys |
| Have `receipt keys` print the retired keys too | The ledger keeps only each seat's last key, and banks would trust keys that they never needed |
| A position on the key's own line | Every existing verifier would refuse the list |
| **A comment that names the key and a position** | Chosen. Verifying still reads only the order of the lines |

Two traps were found on the way. A dishonest member could claim a far position, and so stay current after its replacement: its claim is cut back to the median of the answers.
And four retired keys could forge a far proof for one of their own: a proof that no current key has signed moves nothing.

A key with no position counts as older than any proof that brings a new key. That is right for a founder. It is wrong for a successor in a list that 0.5.0 printed,
if only an older proof is added. Nothing in those two files tells that from an ordinary replacement, so the changelog says to publish the keys again.
