# Moving up to an amount, and passing a freeze

**The problem.** A sweep was a read and then a payment, and in a trial 62 of 200 were refused while the account was in use.
To recover a fraud's proceeds, the operator had to unfreeze the account first, and race its holder.

The hard part is that the log holds requests, and is written before they run. Every other entry's amount is in the log.
A sweep's is a result, like its outcome.

## What readers are shown

| Option | Verdict |
|---|---|
| `amount` is what was asked, and a new field has what moved. This was the first sketch | A program written for 0.5.0 skips the new field, and credits its customer with the asked amount. A receipt would prove that amount to an old verifier |
| A new kind of transfer | The old Rust client cannot decode the page, so one bank's sweep would stop another bank's feed |
| A new branch of `Entry.operation`, as notes have | Old readers pass over it, and miss a payment |
| **`amount` is what moved, and `up_to` is what was asked** | Chosen. Old readers and verifiers are right without knowing why |

A request therefore has `up_to` and no `amount`, and so has the ledger's own `Transfer`. A path that forgot to fill the amount in would
show 0, and never too much. Statements, returns, the check for forged returns, exports and cycle reports needed no change.

**One case went the other way.** With an amount of 0 in a proposal, an approver whose program predates sweeps would see a
harmless payment of 0, and empty an account. So a proposed sweep is shown with the most that it may move.

## Where the amount is stored

| Option | Cost |
|---|---|
| The primary sizes it before logging | It must then apply the log before it orders it. That ends the pipeline |
| A wider outcome record | Bytes for every entry, on a disk that is the bottleneck |
| A key in the ID index | 20 bytes, rewritten by each compaction, and an archive search after the ID window |
| **An annotation in the entry's segment** | Chosen. The kind 3 of a key was free. It is repaired, archived and pruned with its segment, and other entries pay nothing |

A page of sweeps would decode one leaf of annotations for each, so the reader keeps the last leaf. The statement index leaves sweeps to the log.

An answer travels between replicas in Borsh, whose layout 0.5.0 shares. The top bit of its first position says that amounts follow.
A second read at the frontend was the other way, but it can fail, and the caller would have "accepted" with no amount.

## The hot path

A transfer with terms keeps the long form, so the compact decoder is unchanged. It runs as a chain of one, so the loops that are
compiled for each common kind have the terms as a constant 0. They gain one test of a byte that is already in the cache, and a
prepared transfer is still 80 bytes. The ledger's `Transfer` grew from 160 to 176 bytes.

A quick profile on a shared machine shows no cost to ordinary payments above its noise. It is the example `state_machine` with a million accounts, in four alternating runs
of this change and its parent, in nanoseconds for each transfer. The digests of the answers and the state were the same.

| | Before | After |
|---|---|---|
| Resolving | 390, 385, 368, 321 | 362, 356, 353, 535 |
| Applying | 309, 303, 284, 265 | 299, 280, 269, 444 |
| The receipt tree | 315, 322, 327, 299 | 325, 297, 300, 393 |

**A wrong guess.** The Python receipt, a named tuple, first got `moved` as a fourth field. Two of the client's own tests compare receipts with
tuples of three, as users' programs may. It is now a property.

## The rules

- **Nothing to move is a refusal.** An accepted payment of 0 would break what every reader assumes, and would count in no cycle's number of payments.
- **A cap refuses, and does not shrink.** Then "it moved less" always means that the account is empty, and a payee learns nothing of a bank's headroom.
- **No holds.** A post must repeat its hold's amount, and a firm hold is a promise of a known sum.
- **Returns are allowed,** since a recovery that is a plain payment leaves the original returnable, and the victim could be paid twice.
- **A recovery uses no overdraft.** It takes what is there, and makes no debt for the account's holder.
- **It follows the two-person rule, and has no rule of its own.** Without that rule one operator can unfreeze and pay anyway, and without TLS there are no names.
