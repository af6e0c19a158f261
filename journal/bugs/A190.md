# A190: a second recovery stops for good if a407ea2a ran the first one's cluster

**Status:** fixed

**How it showed.** With real processes. A newer `recover` made a plan without a proof, and a407ea2a ran the cluster. After a second recovery, every replica stopped,
said that the ledger had been restored elsewhere, and marked its disk as replaced.

**Cause.** That build takes such a recovery for a restore, and records its start in the archive. Later builds then took that record for a rival restore's.

**Fix.** No recovery since the last restore is a rival, since its entry is in the cluster's own log.

**Test.** `a_second_recovery_is_not_stopped_by_a_first_that_an_earlier_build_took_for_a_restore`

**Cost.** None.

**Review.** The first fix remembered only one recovery, so a third still stopped. Now all are remembered:
`no_recovery_is_stopped_by_any_before_it_that_an_earlier_build_took_for_a_restore`
With real processes, five recoveries in a row then held, with a407ea2a running three of their clusters.
