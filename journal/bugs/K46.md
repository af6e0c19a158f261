# K46: a starting replica knows no logged denial

**Status:** a limit of the design

**Found by** a review of the known limits, by a model.

**How it shows.** A bank is denied while a replica is down. That replica starts alone, and shows the bank its status.

**Cause.** A replica admits callers before it has caught up with the log's denials.

**Fix.** A replica keeps its deny list beside its founding file, and enforces that from its first handshake, on both ports. A logged entry lasts until the replica has caught up,
and an `operator` or `replica-I` line until the file is usable. Until it has caught up, a bank's status there has only its identity, levels and trouble.
Refusing that call was tried first, and failed two tests of the promise that `GetStatus` answers without a quorum.

An earlier copy of the list was removed because it stood in for the file, and went back with the data disk. This one only adds denials, and is on another volume.
Having peers send their lists was rejected: one stale list could then keep a cold start's replicas apart.

**A replica that is cut off while it runs** went on showing figures, and auditors and monitors saw them even at a start. Now only an operator sees any,
unless the replica has applied all that a majority had committed three seconds ago. A monitor keeps the metrics that `--http` shows to anyone, or no alert could describe an outage.

**Why the rest stays.** See [the two histories](../limits-of-knowledge.md#a-denial-that-a-replica-has-missed).

**Test.** `a_replica_that_may_have_missed_a_denial_knows_it`, `a_replica_that_may_have_missed_a_denial_shows_its_figures_only_to_an_operator`,
`a_replica_that_starts_on_an_empty_disk_keeps_its_denials_until_it_has_caught_up` and `a_line_that_is_never_logged_outlasts_a_restart_with_an_unusable_file`.

**Cost.** One more file beside the founding file, which lags a change by a quarter of a second. In an outage, `mendlog status` needs an operator's certificate to show more than the trouble.
