# A116: `recover` gives up all that an earlier recovery's cluster has archived, and can say PROVEN

**Status:** fixed

**How it showed.** In a fresh review of `recover`. Two replicas were down, or were never started, when the cluster was recovered. It ran and archived payments, and then
its disks were lost. A recovery from the two, with `--archive`, was not refused and dropped nothing. With a third old disk it claimed a proof.

**Cause.** The plan was compared only with the incarnation that its disks belonged to. A recovery does not mark its predecessor as superseded ([B10](B10.md)).

**Fix.** It is compared with every other incarnation that is not superseded or a rehearsal. It is refused if one has an entry that the kept log lacks.
An incarnation of an earlier generation, whose log is no longer and ends no later, was abandoned and does not stand in the way.

**Test.** `a_recovery_is_refused_if_its_disks_missed_an_earlier_one_whose_payments_are_archived` (deleted in 6033abcc),
`an_earlier_recovery_that_took_no_payment_does_not_stand_in_the_way_of_another`

**Cost.** A few listings and one part are read for each such incarnation. While an abandoned one with entries of its own is of the same generation or a later one, or is ahead, a recovery needs `--no-archive`.

**Review.** Slow clocks, a lost origin object, a damaged last block and a deposed primary's later entry each got past it: [A120](A120.md). Six ordinary recoveries in a row were not refused.
