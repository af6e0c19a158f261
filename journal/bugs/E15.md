# E15: an outage during a rebuild paged nobody, and an idle replica silenced the page for a lagging archive

**Status:** fixed

**How it showed.** With four replicas up and one of them rebuilding, every payment failed while three were ready. Separately, a replica that was cut
off reported no lag of the archive, and the alert takes the minimum.

**Cause.** Views kept forming, so no replica reported trouble. `MendlogNoReplicaToSpare` needed exactly four ready replicas. `MendlogArchiveLagging`
counted replicas that commit nothing.

**Fix.** Every replica reports trouble while the majority includes one that is rebuilding. The first alert fires for four or fewer, and the second
counts only ready replicas if there are any.

**Test.** `every_replica_reports_trouble_while_the_fourth_is_rebuilding`, and a case in `deploy/alerts.test.yml`

**Cost.** None.

**Review.** Both scripts were run again, and a stalled rebuild among six gave no false trouble. It held.
