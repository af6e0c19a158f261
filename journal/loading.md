# Loading another system's history with its times

**The problem.** Two million transfers from PostgreSQL took 96 s through `import`. They lost their dates, counted in the first cycle, reached the banks' feeds as
new payments, and 44% of the log was refused bookkeeping. Holds of over 30 days could not be moved at all. [The design page](../docs/design/transfer-ids.md#loading) has the result.

## Where the old time lives

| Option | Why not |
|---|---|
| Stamp each batch with its rows' time | A batch has one time and takes at least a block. Two million distinct times would be two million batches, and 8 GB |
| Run the log's clock in the past until the opening, with a time on each entry | The clocks' guard against leaps, the archive's comparisons, proposals' lapses, the ID window and restores to a time all read blocks' times. The cluster's own first entries (machines, stores) would need false times too |
| **Keep blocks' times real, and show `created_at` for a loaded transfer** | Chosen. Nothing below the API changes. A search by time needs a list of the loaded stretches, which is a few dozen bytes |

The cost is that the API's `time` can fall from an account or a control to the loaded transfer after it. It never falls between accepted transfers. The alternative was to leave `time` alone and add
a field, but then every existing statement, export and client would show the day of the migration, which is the complaint. A receipt signs both times.

## No flag at the founding

The sketch had `format --loading`. That needs a field in the superblock, a rule for replicas that were formatted differently, and a decision before the operator has read about migrating.
A ledger with no account has given no answer that a load could contradict, so `load` simply begins the phase with a control. A `Restored` entry rules that out, since a restore can go back to before the first account.

The restore's closed state looked reusable, and was not. It also means that transfers are a plan's kept refusals, raises the fence, and makes `Open` compare the stores. Only the command `mendlog open` is shared.

A restore during a load ends the load, even if it lost nothing. Telling that case from a restore to a point before the opening needs evidence that a plan may not have, and loading again takes minutes.

## Order without a round trip for each request

Kept times may not fall, so requests must run in order, and one request at a time cannot reach the rate across sites. The first idea was to number requests by their first row.
A killed run's request could then land after a corrected file's, if the counts happened to meet. Naming one client in the control makes it a fencing token, and ordinary request numbers give the order.

## IDs

An ordinary transfer's first entry owns its ID even if it is refused. For a load that would turn a typing mistake into a bank being told that its real payment had failed. So loaded transfers claim IDs after they run.
They do not go through the operator's shared IDs, which make three look-ups and several ordered-map operations for each transfer on the applying thread.

Keeping only the random IDs for good would have been unsound. A version 7 ID from last year is refused as too old after the window, and the client then searches the archive at that date, where there are no blocks.

## Funds are not checked

Old overdraft limits are not today's, and rows with one timestamp come in no particular order. `reconcile` is the check. The simulator's first run found what that broke: the snapshot loader
refused an account beyond its limit that no control had amended, so no replica could restart. That check now passes a ledger that has loaded transfers.
The simulator also found that a bank could get no receipt for a loaded transfer, which is in no feed, and that a resumed feed's shortcut past old epochs skipped the search among kept times.

## Resuming

The first rule compared the files with the log only from the time of their first line, and took other transfers at that very time for an earlier file's. A later file then needed no flag.
Testers loaded opening balances twice in three ways: with another `--created-at`, with every amount corrected, and after a spreadsheet had changed a reference ([S341](bugs/S341.md)).
Each guess that tells a new line from an altered one has such a case, and `import` has 3,500 lines of them. Now the files must have everything that is loaded, unless the operator gives `--after`.

## The rate

`benchmarks/migration.py load` at 4cc7dc1d: 2 million transfers between 300,000 accounts, on six replicas with TLS that share one idle 32-core machine. Each command is timed from its start to its exit.

| | Median of 3 | Range |
|---|---|---|
| Transfers a second | 529,000 | 507,000 to 544,000 |
| Accounts a second | 753,000 | 670,000 to 774,000 |
| Running the finished load again | 3.7 s | 3.5 to 4.2 s |
| `reconcile` | 1.2 s | 1.1 to 1.2 s |

The log had 4 other entries, and the command used 678 MiB. No rate has been measured across sites.

Applying an ordinary transfer took 300 ns (291 to 328) in the `state_machine` example, against 327 ns (265 to 355) at 8f013c5a, before loading. Other work landed between the two.

## Not built

- One ID on several legs of a payment. The operator's key is one for all banks, so the second leg needs another ID.
- Loaded returns, attachments and firm holds in the command. The API takes the last two.
- A compact form. A loaded transfer takes about ten bytes more than a compact one, once.
