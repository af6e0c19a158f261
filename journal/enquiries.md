# Enquiries: holds, running balances and lists

## The problem

A hold's entry says `ACCEPTED` for ever, and nothing led from it to the entry that closed it. A statement had no balances, and a bank
could not list its accounts. There was little room to add any of this: a single transfer took about 140 of its 150 bytes of disk, and
three in ten of the peak's payments are holds. The sizes in the options below are calculated, not measured.

## From a hold to its closing

| Option | Disk for each closed hold | Read |
|---|--:|---|
| Walk the debit account's statement forward from the hold | 0 | Unbounded on a busy account |
| A key in the index for every closing | 20 bytes, rewritten by each compaction, and 2 of memory | One leaf |
| No key if the closing is the account's next transfer | 0 or 20 | A search of skip keys and up to 64 links, on both accounts |
| A row in the closing's segment | About 5 | Every segment up to the deadline |
| **A row if both are in one segment, and otherwise a key** | About 4, or 20 | One or two leaves |

The first plan was a key for every closing. At the peak's mix that is about a quarter more keys, and half the spare disk. A segment
lasts several seconds even at the peak, so most holds of instant payments close within their own. Long holds pay for a key.

Once its epoch has left the ID window, a key is only in the archive, in the run of the *closing's* epoch, which is not known. The hold's own
epoch and its deadline's are tried first, and then the others in turn. That is the one enquiry whose cost is not bounded by its answer.

A hold is named by its position. An ID can have several senders, and outside the window several owners in turn.

## Running balances

A page token that carries the balance would serve a client that starts from the newest page, but not one that starts at a time. A
balance in every outcome record would take 16 bytes a transfer. Skip keys already let a page start within 64 transfers of anywhere, so
those transfers now also record the balance, in the same rows as the closings: about 6 bytes for one transfer in 32.

When a short page has no skip key on it, the balance comes from the newer one, where the walk began. Going to the older one would cost the
same, but could make a page of recent history wait for the archive.

## Lists

Open holds were already queued by bank and deadline for expiry, so that is the order of the list. Listing the holds in a payee's favor
would need a second queue for every hold, and was left out: the payee has its feed.

Accounts have a linked list for each bank, at 4 bytes each, which loading rebuilds. Sorting by account number would need a tree,
at several times the memory and a slower start.

## What it cost

Six replicas on a busy machine took the peak's mix at 25,000 transfers a second, on 500,000 accounts. The largest segment had 415,862
entries and 100,795 annotations, of which 94,545 were closings. They took 3.2 bytes each, or **0.79 bytes for each entry.** In a profile of one
replica, built with little optimization, `Results::add` and `OpenSegment::annotate` together had 0.2% of the samples, and the first
of those includes older work. There was no run before and after at the full peak.

## Exporting a cycle

The command line builds the file from the bank's feed, and the server has no part in it. The feed already has paging, fail-over and
a memory quota. The rows are summed and compared with the totals that `apply` kept, so each export checks one against the other.

## What was left out

A bank's settlement position at an arbitrary time. It would need either each bank's totals stored with every segment, or a scan of the bank's feed
from the start of the cycle. Closed cycles have their totals, and the feed between two times gives the rest.

## What went wrong

The annotations were first encoded in a step of their own, before the table was written. That added a job to every segment, which shifted the
simulator's timing, and three scripted tests failed. One of those, a sample of `FileFaults`, also fails for other case numbers without that job:
it asks a replica whose superblock is unreadable. The annotations are now encoded in the table's first step, with the bank index.

## The details at level 6

[The design pages](../docs/design/README.md) have the main rules. These are the exact thresholds and corner cases, as of 10 January 2027.

### Enquiries

| Read | How | Costs |
|---|---|---|
| A bank's accounts | A linked list for each bank, beside the accounts (`crates/ledger/src/bank_accounts.rs`) | 4 bytes an account, and no disk |
| A bank's open holds | The expiry queues, which are already by bank and deadline | Nothing more |
| The open holds in a bank's favour | An index that a replica builds when the bank asks, and lets drain when it stops asking (`crates/ledger/src/incoming_holds.rs`) | For the first page, a search of all holds in short turns. Then about 50 bytes for each of that bank's holds |
| A payment's returns | A key in the index for each, by the payment and the sum returned before it (`crates/state/src/state_machine/returns.rs`) | A look-up and an entry for each return |
| The entry that closed a hold | An *annotation* in the hold's segment, or else a key in the index (`crates/state/src/state_machine/holds.rs`) | The hold's entry, one or two leaves, and the closing entry |
| What a sweep moved | An annotation in its own segment. The log has only `up_to`, so `LogReader::fill_sweeps` completes every entry that is read | One or two leaves, shared by neighbouring sweeps |
| A running balance | The account's balance for the first page. For any other, the annotation at the nearest skip key (`crates/state/src/statement.rs`) | One or two leaves. A page with no skip key on it also reads up to 64 transfers beside it |
| Transfers by account, reference or amount | No index. Each entry is tested as it lies in its block, and a bank's blocks are found through the bank index (`crates/state/src/log_search.rs`) | Up to 262,144 entries a call |
| The position at a time | A binary search of epochs, segments and then log blocks | About 14 log blocks |

A page of a list is copied under the ledger's lock, which is why it has at most 1,000 items. A statement's `since` takes no search: the
walk stops at the start of that time's segment, which the catalog knows.
