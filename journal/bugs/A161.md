# A161: a payment is shown when fewer than four disks have recorded its commit

**Status:** fixed

**How it showed.** In reading [A53](A53.md)'s first fix. A retry or a read could show a payment that only one or two superblocks recorded, so a copy's disk could still replace it.

**Cause.** A replica that restarted applied its own recorded commit point. A new view applied any voter's, and was established on it. And a peer whose reports had all been lost
was at once taken for an earlier release, whose acks count as records.

**Fix.** A view is established only on four records. A replica shows such a state only once a read index or a later commit covers it. A peer that offers level 3 is taken for an
earlier build only after eight gossips with no report.

**Test.** `rule_17_a_replica_that_restarts_does_not_show_what_too_few_have_recorded`, `rule_17_a_new_view_does_not_show_what_too_few_have_recorded`,
`rule_17_a_peer_whose_first_reports_are_lost_is_not_taken_to_have_recorded_a_commit`

**Cost.** Availability: a replica whose view was never established answers no retry from its own state. Beside three earlier builds of level 3, a primary commits nothing until it has
heard one of them for eight gossips.

**Review.** It does not replace [A106](A106.md)'s wait, which a backup that goes back a release still needs, and which has its planted bug again.
In 150 random runs that lost records and restarted replicas, 74 showed the payment. A copy's disk replaced it in none, and `recover` refused that disk.
