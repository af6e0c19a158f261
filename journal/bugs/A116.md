# A116: `recover` gives up all that an earlier recovery's cluster has archived, and can say PROVEN

**Status:** fixed

**How it showed.** In a fresh review of `recover`. Two replicas were down, or were never started, when the cluster was recovered. It ran and archived payments, and then
its disks were lost. A recovery from the two, with `--archive`, was not refused and dropped nothing. With a third old disk it claimed a proof.

**Cause.** The plan was compared only with the incarnation that its disks belonged to. A recovery does not mark its predecessor as superseded ([B10](B10.md)).

**Fix.** It is compared with every other incarnation that is not superseded or a rehearsal. It is refused if one has an entry with a later time than the kept log's last,
or is of a later generation and has a longer log. An incarnation that fell silent before these disks did was abandoned, and does not stand in the way.

**Test.** `a_recovery_is_refused_if_its_disks_missed_an_earlier_one_whose_payments_are_archived`,
`an_earlier_recovery_that_took_no_payment_does_not_stand_in_the_way_of_another`

**Cost.** A few listings and one part are read for each such incarnation. While an abandoned one has the latest entry, a recovery needs `--no-archive`.
