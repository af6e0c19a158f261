# H51: an unfinished restore takes the old cluster off the next list

**Status:** fixed

**How it showed.** A restore stopped before it marked the old cluster, which then took 20 payments. The next plan neither listed nor fenced that cluster. [The fourth review](../results/2027-01-08-fourth-review-of-the-planner.md) has the steps.

**Cause.** The census trusted a plan that had never been carried out.

**Fix.** Such a plan accounts only for clusters that are marked as superseded. Never keeping its log was the other option, but then one lost origin object could hide a real restore.

**Test.** `a_restore_that_stopped_before_it_marked_the_old_cluster_accounts_for_nothing`
