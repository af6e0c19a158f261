# H54: addresses that a running cluster has left show that it has stopped

**Status:** open, untouched

**How it showed.** A cluster moved while its store refused writes, and was then cut off from it. A restore needed no `--gone`, and two ledgers paid. [The fourth review](../results/2027-01-08-fourth-review-of-the-planner.md) has the steps.

**Cause.** A refused connection at a recorded address counts as a stopped replica. A replica that cannot write to the store cannot record its new address.

**Options, none built.** Never counting a refusal closes the whole kind, firewalls included. But every restore would then need `--gone`, which teaches operators to type it.
A replica could stay out of quorums at a new address until a store has recorded it or been waived. That makes a rolling move wait for a store.

**Test.** `known_bug_h54_addresses_that_a_cluster_has_left_do_not_show_that_it_has_stopped`
