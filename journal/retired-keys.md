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
That matters only once a majority of the seats have several keys. A list has no positions, so two proofs for one seat must also be added in order.

The first draft would have made `add-keys` fail on proofs that it had added before, once their signers had retired. A proof of a key that the list has now needs no current signer.

An old receipt can still be confirmed: `receipt checkpoint --trusted` proves that the current tree extends its tree.

## Keys in old copies

[K44](bugs/K44.md) replaces a key that has been in a data directory. Logging the new key under the old signatures would spare banks nothing, since they must still add it,
and whoever has the copies could forge that proof. Replacing every key at the raise to level 5 would cover clusters whose keys the previous release moved,
but would interrupt receipts in every cluster that never had the flaw.
