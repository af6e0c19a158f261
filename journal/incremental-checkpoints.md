# Checkpoints that hold only what has changed

## The problem

A restart at 40 million accounts took 18 to 24 s: half to load on one thread, and half to replay up to 18 million entries. Every checkpoint walked every account under the ledger's lock, 1,890 at a time.
Under a bulk load it got the lock once for each batch, so it halved the rate and still fell behind: by 146 million entries after 320 million accounts had been opened.

## The roofline

The machine touches new memory at 0.3 GB/s on one thread and 3 GB/s on sixteen, and reads its disk at 1.6 GB/s.

| | 40 million accounts | 400 million |
|---|--:|--:|
| Touching 86 bytes an account | 1.1 s | 11 s |
| Reading 21 bytes of attributes and 13 of patches, meanwhile | 0.9 s | 9 s |
| Replaying, for each million entries | 0.4 s | 0.4 s |

So 4 s allows a replay of about 5 million entries, including those that arrive while a checkpoint is written. A whole snapshot that often would be 100 bytes an entry at 40 million, and 1,000 at 400 million.
The least that any scheme can write is what changed: two accounts of 9 bytes for each entry, when accounts are drawn evenly.

## The design

- Applying appends each changed account's balances, and each hold that opens or closes, to a list. Another thread sorts and encodes each segment's list into *patches*.
- A *part* is 262,144 accounts, or up to as many holds. A snapshot adds patches to the parts, and merges the parts that reach furthest back, from the disk.
- Clients, amendments, returns and new accounts are cut into pieces. A piece is written only if the last snapshot had none with its hash.
- A checkpoint is due after 1.5 million entries, and is never skipped. Applying waits if five are unwritten.
- Sixteen workers load parts straight into the table of accounts and into an index of the final size.

## The options

Only the chosen ones were built. The other figures are estimates.

| Question | Option | Why, or why not |
|---|---|---|
| What changed | A list of new values (chosen) | It needs no lock and no cache miss, and knows nothing of how the tables are laid out. It costs 80 bytes an entry for two segments, about 100 MB |
| | A dirty bit, and a scan of the dirty accounts | About 40 ns an entry under the lock, old values to save meanwhile, and it can still be starved |
| | Dirty parts, written whole | 1.5 million entries touch every part |
| Merging | A few parts in each snapshot (chosen) | Every snapshot costs the same, there is one file for each, and nothing needs a second schedule |
| | Tiers, as in the ID index | The top merge is 4 GB at once, needs that much spare disk, and holds up the manifest that is due to list it |
| | The same few parts, from memory | It would heal a lost table, but needs the lock again |
| The first snapshot | Convert a whole scan (chosen) | A ledger founded at level 4 takes the same path at its first checkpoint, so every test runs it |
| | List every account at the raise | A pause of seconds |

## What it costs

- The snapshots come to about twice the state, as two whole ones did.
- Two checkpoints now share tables. If every replica loses one of those, the replay starts from an archived base checkpoint or from the beginning, as for a lost run of the index, and not from the previous checkpoint.
- A checkpoint no longer reads unchanged accounts. Memory that goes wrong there is not written to disk, but nor is it noticed until a transfer names the account, or state hashes are compared.

## A wrong assumption

The first version queued a snapshot under one hold of the scheduler's lock, and its checkpoint under the next. On an overloaded machine the snapshot was written in between, and the replica aborted.
The simulator cannot show that, since its jobs are atomic. The audit's `blackout` did. Both are now queued together.
