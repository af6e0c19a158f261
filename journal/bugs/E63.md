# E63: the status names `recover` whenever there is no view

**Status:** fixed

**How it showed.** With three replicas merely stopped, or with whole disks that were slow, the status ended with "see `mendlog recover --help`". It also
said to give the empty replicas their disks back when none was empty. A store in a newer format was answered with `mendlog restore`.

**Cause.** The sentence was added to every reason for having no view.

**Fix.** It appears only once every replica is running, and some disk in reach has lost its state or part of its log. The advice to accept an
archived loss now says first to start any replica that is down. [The list of such advice](../suspicions/server.md#advice-to-recover-restore-or-accept-a-loss) has the rest.

**Test.** `recover_is_not_advised_while_replicas_are_down_and_can_be_started`, `recover_is_not_advised_when_every_disk_is_whole_and_too_slow_to_form_a_view`,
`every_replica_names_recover_once_three_disks_are_lost_and_nothing_is_left_to_start`, `a_cluster_whose_other_machines_may_be_gone_points_to_the_runbook`

**Cost.** An operator whose machines are gone for good finds `recover` in the runbook, or by starting the replicas on empty disks.

**Review.** With machines gone for good, the status said only to start them. It now also names the part of the runbook for that.
