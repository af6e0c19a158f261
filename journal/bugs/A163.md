# A163: a copy's payment replaces one that an earlier release has acknowledged

**Status:** fixed. No release that acknowledges before the records can run beside this one, and the code that served such peers is gone. The rest of this page is from when it was open.

**How it showed.** It is [A53](A53.md), in a cluster of which some replicas run an earlier release.

**Cause.** A primary of that release answers as soon as it has four acks. Its backups cannot be asked to record a commit point without applying and showing it.

**Fix.** A candidate of this release refuses a log from a later view that lacks what a majority of the reports hold in one view
([the design](../../docs/design/protocol.md#recording-a-commit)). No view forms until the replica that the status names is stopped. That covers the case that first showed the bug, in which all six start.
With three or five replicas, [E115](E115.md) excuses a candidate that knows that no earlier release acknowledged those entries.

The rest cannot be closed. With fewer holders, A53's page proves that no rule for choosing a log helps, so the disks must differ before the answer. An earlier release does not make them differ, and
it must be able to lead, and to form a majority with this one, for an upgrade with no stop. Its candidates also take the copy's log, whatever this release does.
Once every replica runs this release, the protection holds at any level.

The check acts only on what it can see. It misses a holder that answers after the grace period, which looks like one that is down. It misses holders that are split between two log views,
whose entries a later view may rightly drop. It misses a fork where the candidate's hash is damaged or pruned, or where the holders' longer log cannot be fetched.
Refusing for want of a hash would stall a real last holder beside one old disk of three.

**Test.** `rule_17_a_copy_replaces_no_payment_of_the_previous_release_that_a_majority_holds`, `rule_17_the_status_names_a_copy_that_lacks_what_a_majority_holds`,
`rule_17_a_copy_that_leads_the_start_looks_for_a_fork_before_its_checkpoint`, `rule_17_a_copy_is_refused_although_it_wrote_in_an_earlier_view_than_the_majority`.
Still failing, with four that start: `known_bug_a163_a_copy_replaces_no_payment_that_the_previous_release_acknowledged` (deleted in 4ade8d25)

**Cost.** Such a start waits for the operator. The cluster's own disks could look the same only if two or more are old (one, with three or five replicas before level 3: see [E115](E115.md)), and a view has dropped entries that a majority of them hold.
They could also if a view has set a majority's logs aside as unreadable for one that forks from them, and the power fails before its backups have installed it. A candidate may read one hash from its disk for each voter.

**Review.** The proof holds while an earlier release leads, or is needed for a majority. A primary of this release also counts such a replica's ack when four others could record.
Waiting for those first would make the bug rarer, but could not close it, since two of them may be down. A second review found that the proof left out the case of four holders, which was then fixed.
A third lost the payment in two more ways with every replica up, and fixed both: the copy led the start with a checkpoint beyond the fork, or had written its payment in a view no later than the holders'.
A stale tail beside an old disk caused no stall: `the_last_holder_leads_a_start_beside_a_stale_tail_and_an_old_disk_from_before_its_checkpoint`.
