# K15: a plan cannot know of a cluster that left no trace in its sources

**Status:** fixed

**Found by** a review of the known limits, by a model.

**How it shows.** Two recoveries are made from copies of one ledger's disks, with no store in common. Both pay.

**What has been closed.** Every plan needs `--gone`, and one that may have lost anything leaves the ledger closed. If the two clusters ever share a store, it halts or stops one of them.

**The two histories.** Somebody recovered from copies of these sources, wrote to none of them, and paid. Or nobody did. Every byte that the plan can read is the same.
A stamp that told a directory from its copy was tried in an earlier release, and caused [K4](K4.md): the original is no evidence that no copy has served.

**Fix.** [A plan fences a majority of the anchors](../plan-fence.md) before it writes a disk, so any two plans meet in one. A mirror is no anchor, and the records name the third anchor, so a site that has
only mirrors is refused until it gives that one, and then learns of the other cluster.

**What is left** is the pair of histories above, and it is now in the fault model. It takes a ledger with no archive (`--allow-no-archive` or `--insecure`), the loss of every store, or a false `--gone` for an anchor.
The old test, with no archive, asserted what no design can do, and was replaced. The two clusters at least have [different incarnations](../plan-nonce.md) now.

**Test.** `a_plan_knows_of_a_recovery_from_a_copy_of_its_sources_by_the_third_anchor`, `two_sites_that_each_have_one_store_cannot_both_restore_beside_a_third_anchor`
