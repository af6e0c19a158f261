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
