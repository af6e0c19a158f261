# A life cycle and six owners

**The problem.** `Replica` had about 45 fields, which seven files could all change. Its root file had 1,288 lines, with policy among the wiring.

## The options

| How one owner reaches another | Verdict |
|---|---|
| The root passes each a struct of facts | The cleanest on paper. But `log_state` reads from four owners, inside a loop that changes them, so the root would have kept the policy |
| A struct of borrows for each owner | It must be built again at each call, and adds nothing to the next option |
| **Layers.** `Fencing`, `Cluster`, `Apply` and `Upkeep` are lent together, as `Support`, to `Replication` and `Requests` | Chosen. The import check enforces the order, and the compiler the privacy |

`Replication` cannot create the sequencer, which is above it. It publishes the view that it leads, `Requests::follow` matches that, and an invariant checks it.

The walls have doors. `repairer_mut`, `log_mut`, `node_mut`, `peers_mut`, `divergence_mut` and `for_scrub` lend one part to a part of another owner that already took it by reference.
A replica that cannot read its disk is still built from a blank disk's owners, and `Payload` still erases jobs' types.

## Checking that nothing changed

No scripted test failed, but **the simulator's digest differed in 11 of 120 seeds.** Reading found nothing. Printing every message showed a
different timeout in one gossip. I had swapped two lines of `tick`, thinking that `Node::active_view` did not depend on the time. With the order restored,
seeds 1 to 120 gave the digest of 9588f56d again. The root had 302 lines.

## Membership

`Membership` holds the set of voters, and answers `is_majority`, `is_witness_set` and `primary_of`. Its contents are fixed.
Some code still takes only a size from `Quorums`, and must be given voters alone before there are standbys:
`choose`, `Quorums::trust`, the clocks' and the failure detector's order statistics, the founder's counts, the notary's count of signatures, the sharing of stores, `can_be_spared`, and the status text.

## The crate's size

The aim was 30,000 lines without tests. The crate had 34,700 after the split, which itself added about a thousand lines of signatures and imports, and 36,300 an hour later.
A search for repeated runs of six lines found little but parameter lists. Moving the settings, the messages, the API's types and the buckets' tasks to other crates would leave
about 31,400. To go further would mean cutting the running replica in two for the sake of a number, so nothing was moved.

## The details at level 6

[The design pages](../docs/design/README.md) have the main rules. These are the exact thresholds and corner cases, as of 10 January 2027.

### Who decides each refusal

`Permits::decide` is the one place that says whether a replica may forward, log, answer a retry, read or sign. `Fencing` gives it one verdict on whether the
ledger is the right one. Each `Blocked` reason yields the caller's error, the label of `mendlog_blocked` and the text in the status.
The core's refusals are the variants of `Rejection` (`crates/boundary/src/api.rs`), and `crates/server/src/rpc/encode.rs` gives each its gRPC code.

| A call is refused because | Decided by | Where |
|---|---|---|
| Its certificate is invalid or denied, so the handshake fails | `CertVerifier` | `crates/server/src/net/security/trust.rs` |
| The replica has no room for its connection, or its caller has too many connections or open calls | `Connections` | `crates/server/src/rpc/connections.rs` |
| Its certificate lacks the right | `ROUTES`, which lists every call and page | `crates/server/src/rpc/rights.rs` |
| Its caller has used its memory quota | `MemoryQuota` | `crates/server/src/quota.rs` |
| It is malformed | The decoder, and then the ledger's `Request::new` | `crates/server/src/rpc/decode.rs` |
| Its caller has been denied since it connected | The log's `Denials`, which `Replica::call_as` asks for a new call, and `Frontend::enforce` for open ones | `crates/replica/src/replica/inputs.rs` |
| It denies the certificates of too many voters | `denial_guard::check`, from the certificates that the server has seen | `crates/replica/src/request/denial_guard.rs` |
| An entry is lost, the disks or the log are full, the ledger is closed, or this replica's state is unconfirmed | `Permits` | `crates/replica/src/permits.rs` |
| A cold start doubts its stores or its disks | `Fencing`, through `Permits` | `crates/replica/src/fencing/` |
| A cold start doubts the time | `TimeNote`, through `Permits` | `crates/cluster/src/time_note.rs` |
| The voters' logs conflict | `choose`, through `Permits` | `crates/vsr/src/choose.rs` |
| This replica has not joined, or has stopped | `Stage` | `crates/replica/src/replica/life_cycle.rs` |
| It has had no answer in four seconds, there is no primary, or this replica is cut off, left behind or reloading | `Requests` | `crates/replica/src/replica/requests/mod.rs` |
| The ledger's level is too low, or the bank is over its share here | `Frontend` | `crates/replica/src/request/frontend.rs` |
| The bank is over a rate, or its share of the ID window | `RateLimits` | `crates/replica/src/request/rate_limits.rs` |
| It has undated IDs, and the primary's memory or disk has no room for them | `IdRoom` | `crates/replica/src/request/id_room.rs` |
| The clocks disagree about a hold | `Stamper` | `crates/replica/src/request/sequencer/stamper.rs` |
| The ledger is loading, or it has loaded transfers and its client is not the loader | `LoadOrder` | `crates/replica/src/request/sequencer/loading.rs` |
| A replica does not offer the level that it would raise | `Controls` | `crates/replica/src/request/sequencer/controls.rs` |
| It has waited too long at an overloaded primary | `Intake` | `crates/replica/src/request/sequencer/intake.rs` |
| Its request number was used for other contents, or a read waits too long for a job or the archive | `QueryScheduler` | `crates/replica/src/request/queries.rs` |
| `Open` would give up entries that nobody listed | `opening::decide`, on what the checker finds | `crates/replica/src/opening.rs` |

None of those refusals is logged. Once an entry is in the log, only `Ledger` can refuse it, and that is its `Outcome`. The rules are in `crates/ledger/src/ledger/`:

| An entry is refused because of | Where |
|---|---|
| The two-person rule | `review.rs` |
| An ID that is used or too old | `transfer_ids.rs` |
| Too many undated IDs, or an ID that cannot be verified | `unused_ids.rs` |
| Its accounts, their owners and currency, funds, a cap, its hold or its chain | `rules.rs`, whose `check_transfer` also calls the two files below |
| A freeze, a closure, a suspension, a bank's right to open accounts, or a return's original | `scheme.rs` |
| A firm hold, or what the payee's bank takes | `firm.rs` |

`Outcome::for_counterparty` decides how much of a refusal the other bank is shown.
