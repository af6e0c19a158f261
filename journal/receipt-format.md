# The format of a receipt

A bank could not prove to anyone else that a payment had settled. A receipt must verify years later, in any language, so its bytes can
never change. Every replica also hashes a leaf for every entry, with a budget of about 0.5 µs.

## The envelope

C2SP has a format for each part: `signed-note` for keys and signatures, `tlog-checkpoint`, `tlog-proof` for a receipt, and the request
body of `tlog-witness` for a consistency proof. The leaf travels in the `extra` line of `tlog-proof`. That line is not signed, but the
leaf is hashed into the signed root.

## The leaf

| Option | For | Against |
|---|---|---|
| The log's own encoding | The shortest, and a replica only copies it | It would freeze an internal encoding, and need a new decoder for every kind of entry in three languages |
| A new fixed layout | Short, and independent of the log | The same three decoders, to be extended with each new control |
| **The API's `Entry` in protobuf** | Every client already decodes it, and the API already promises only to add fields | IDs are 36 bytes of text. Protobuf libraries do not promise identical bytes |

We chose protobuf, and write its bytes by hand so that they cannot vary. A test decodes a leaf of every kind with the generated code, and
compares it with what the API returns. The hand-written encoder is about 200 lines.

A payee is not shown the sender's client ID, its request number or some reasons for refusal. Those go into a commitment with a secret
salt. The commitment is in the leaf, so it also salts the leaf, and no second salt is needed. The first version derived the salt from the
position alone. A restore uses positions again, so a bank that held the opening of a lost entry would have known the salt of another bank's
entry. The salt now depends on the time too.

A receipt leaves the opening out unless it is asked for, because the usual thing to do with a receipt is to give it to the payee.

A transfer's leaf has no currency, because the entry has none, and a leaf that is a function of one entry can be rebuilt from the archive
alone. The cost is that a second receipt, of the account's opening, is needed to prove the currency.

## Cost

This is the time to encode a leaf, hash it, and add it to the tree, over three million payments. Each cell has the three runs of one
program, on a Xeon with SHA instructions that other work kept at a load average of 25 to 41.

| | Leaf of 115 bytes, with no reference (5 blocks in all) | Leaf of 134 bytes (6 blocks) |
|---|---|---|
| `sha2`'s streaming interface | 451 to 461 ns, and in a second run 513 to 526 | 544 to 568 ns, and in a second run 534 to 598 |
| **Padded here, with one call to its compression function** | 356 to 415 ns | 406 to 426 ns |

These runs were made before the salt depended on the time, which adds a kilobyte of BLAKE3 output for each batch.

## Who must sign

A verifier is given only keys. Three ways to tell it how many must sign:

| Option | Problem |
|---|---|
| A majority of the keys in the list | A list with a line missing lowers the bar, and a list with old keys raises it |
| A setting | One more thing for each bank to get wrong |
| **The key's name, `ORIGIN/replica-2-of-6`** | A restore changes every name, so banks must add lines to their lists |

We wanted that last effect. A drill may run with copies of the real secret keys, and must not be able to make receipts that banks accept.
Counting replicas and not keys also means that a replaced replica's two keys count once.

## What the tests found

Standard decoders accept several spellings of the same bytes: Go's `note` and Python's and Java's base64 ignore a last character's unused
bits. A signature line could then be changed and still verify, so each of our verifiers decodes strictly. The test that changes every byte
also found that the first Go verifier split a proof at any white space, and so accepted a vertical tab in place of a newline.

We gave 12,000 randomly edited receipts, proofs and key lists to the three clients. They differed in one way: Java's `trim` also removes
control characters, so Java alone accepted them around a key. That is now a vector. Java 17 also verified an Ed25519 signature with a
zero byte appended, so the Java client checks the length itself.

A receipt with six signatures still verifies if a spare signature's key name is changed, since `signed-note` requires unknown keys to be
ignored. The tests therefore change every byte of a receipt with four signatures, and every byte before the signatures of one with more.
