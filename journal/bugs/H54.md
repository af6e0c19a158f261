# H54: addresses that a running cluster has left show that it has stopped

**Status:** fixed

**How it showed.** A cluster moved while its store refused writes, and was then cut off from it. A restore needed no `--gone`, and two ledgers paid. [The fourth review](../results/2027-01-08-fourth-review-of-the-planner.md) has the steps.

**Cause.** A refused connection at a recorded address counts as a stopped replica. A replica that cannot write to the store cannot record its new address.

**Fix.** A refused connection [no longer counts](../positive-evidence.md).

**An earlier, partial fix, which stays.** A replica that a store knows only by other addresses records its new ones before that store's answer counts. A majority must each have had such an answer, unless a store is waived.
The review's steps, with six real replicas, now wait, and the restore then finds the cluster. The cost is that a cold start also waits if fewer than four replicas reach any store. The tests are in `crates/cli/tests/cli/moves.rs`.
Simulated replicas have no addresses, so the simulator does not run this rule.

**What that left open.**

- A rolling move, or a start after `waive-store` or `accept-disks`. The replica warns if a store answers and refuses the record. If the store is down, the replica cannot know that it has moved.
- A majority that is started with no `--archive`, or with an empty store before the log has recorded the real one.
- A firewall that rejects connections.

**Options not taken then.** Never counting a refusal closes the whole kind. But every restore would then need `--gone`, which teaches operators to type it, and breaks scripts that run `restore --salvage … --yes` after stopping the cluster.
Keeping a moved replica out of quorums would make a running cluster wait for a store. One replica could record all of `--peers`, but its names for its peers may be its own proxies.

**A wrong guess.** The rule was first skipped if the log recorded no store. A store can hold addresses before the log records it, so it now applies once a store with an identity has answered any replica.

**Test.** `addresses_that_a_cluster_has_left_do_not_show_that_it_has_stopped`
