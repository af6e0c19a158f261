# K15: a plan cannot know of a cluster that left no trace in its sources

**Status:** open

**Found by** a review of the known limits, by a model.

**How it shows.** Two recoveries are made from copies of one ledger's disks, with no store in common. Both pay.

**What has been closed.** Every plan needs `--gone`, and one that may have lost anything leaves the ledger closed. If the two clusters ever share a store, it halts or stops one of them.

**The two histories.** Somebody recovered from copies of these sources, wrote to none of them, and paid. Or nobody did. Every byte that the plan can read is the same.
A stamp that told a directory from its copy was tried in an earlier release, and caused [K4](K4.md): the original is no evidence that no copy has served.

**Test.** `known_bug_k15_a_plan_knows_of_a_recovery_from_a_copy_of_its_sources`
