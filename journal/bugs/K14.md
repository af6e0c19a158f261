# K14: a wrong waiver or `--gone` leaves two ledgers

**Status:** fixed

**Found by** a review of the known limits, by a model.

**How it shows.** A recovery declares the old cluster gone. That cluster cannot reach its store, and either runs on or is started with a waiver. Both pay.

**What has been closed.** `accept-disks` is gone. A waived store [halts the cluster](../checked-stores.md) when it returns with other payments, and [stops left machines](../numbered-moves.md).
`accept-log` cannot pass a [watermark](../watermarks.md). A second site cannot start from a plan that has been used.

**The two histories.** A cluster's stores are down, and it must serve. Or they are up elsewhere, and a plan has replaced it. It has the same disks, messages and errors in both.
The plan sees the same in two as well: the old machines have burnt, or are cut off.

| Considered | Why not |
|---|---|
| A lease in the stores | An outage of the stores would stop payments |
| Clients remember the newest incarnation | A bank on the old side of the cut has never seen it |
| No waivers | A store that is gone for good would need a plan, whose `--gone` is the same word |

**Fixed later.** `waive-store` and `accept-move` are gone. A cold start needs most of its [anchors](../anchors.md), and a plan fences them. What remains is a false `--gone` for a cluster that is running, which is in the fault model, with the two histories above.

**Test.** `no_command_lets_a_replaced_cluster_start_without_its_only_store`

**`--gone`.** [Seals](../plan-fence.md) replace the operator's word on every machine that can be reached. Neither the runbook nor the refusal prints a ready list for a ledger that can be sealed.
A false `--gone` for a majority that is running stays in the fault model. See `a_plan_asks_for_seals_and_offers_no_ready_word_for_machines_that_can_be_sealed`.
