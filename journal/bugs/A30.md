# A30: in a cold start, a copy that extends an idle cluster's log wins the view change

**Status:** fixed

**Closed by [one machine for each member](../one-machine.md).** A copy takes no payment, so its disk has none to bring in: `a_copys_disk_has_no_payment_to_bring_into_a_cold_start`.
The old expected failure cloned running machines that had no founding files. That remains as a limit, for the reason under "The last batch cannot be kept out". The rest of this page is from before that.

**Since [watermarks](../watermarks.md).** With TLS, a start also waits if one disk has committed what three current disks lack, whatever its notes say: `a_clones_disk_that_extends_an_idle_log_does_not_win_a_cold_start`.
What remains is a cluster with no founding files, or entries that the copy had logged and not yet recorded as committed.

**Tried without watermarks:** wait if four witnesses lack what one has committed, since that takes two old disks. Eight lines in `choose` made this bug's test wait. But eight of 385 fault tests then failed, because they require a last holder
beside two or three old disks to be served unaided, and that is the same history byte for byte. One of them keeps watermarks, and could be exempted. The rule also does nothing for a start of four, where one old disk must be served. It was not kept.

**The last batch cannot be kept out.** One disk has a batch, and no record of its commit. Either a clone logged it, or the real primary did just before a power cut, or it was acknowledged and that record is damaged while another holder's machine has gone back.
The second history forbids waiting, and the third forbids dropping it.

**Since [one rule chooses the log](../log-choice.md).** A copy that starts cold under this release is kept out, at any addresses, because its cold start has a name (rule 19). The argument below
assumed that the last holder beside three old disks must be served unaided; both now wait. `rule_19_a_copy_that_extends_an_idle_clusters_log_brings_in_no_payment`.
What remains is a clone of running machines, or a copy on an earlier release: `known_bug_a30_a_clone_of_running_machines_does_not_win_a_cold_start` (deleted in a11c021d).
The rest of this page is from before that.

**How it showed.** It is what [A5](A5.md) leaves. The real cluster commits nothing after its disks are copied. The copy takes a
payment. One of its disks then joins a cold start of the real replicas, and its log is chosen.

**Cause.** Five disks end at one head, and the sixth extends it. The disks were the same, byte for byte, if the real cluster
committed that payment on four replicas while two were down, and three of the four were then rolled back.

**Fix.** Each disk notes a digest of `--peers` and the CA before it stores anything under them, and notes its peers' too. A log that was last
written in an environment that the others deny is never chosen. If it has more than they do, no view forms, and the status names it
([the design](../../docs/design/start-up.md#environments)). It is not left out instead: see [A14](A14.md).

What remains is a copy with the same addresses and CA, and no fix is possible. Start four replicas of an idle cluster with their own settings, commit a
payment, and keep one disk. If the other three are put back as they were, the guarantees require that payment to be served. If the four were copies on
another network, it must not be. Every byte and every setting that any replica can see is the same in both. Something that is drawn for each machine would not
help, since disks may move between machines. Where a side has no note, as when the copy ran an earlier release or both copies of its note are destroyed, the same holds.
So it does if three of the copy's disks start with one real one: they look like a cluster of which one replica missed two changes of addresses.

**Test.** `rule_17_a_copy_that_extends_an_idle_clusters_log_does_not_win_a_cold_start`,
`rule_17_three_old_disks_are_survived_whenever_the_addresses_change` and the others in `environments.rs`,
`known_bug_a30_a_clone_of_running_machines_does_not_win_a_cold_start` (deleted in a11c021d)

**Cost.** Two small files and one kind of message. The first view after a change of addresses waits for two more flushes. After two changes, a cold
start waits for the operator if at least as many of its disks missed the first change as saw it: [A56](A56.md).

**Review.** Tried changes of addresses with full disks, garbled notes, crashes, 2245b39e and a rollback to it, and replacing the CA. None lost a payment, and the proof holds.
Found [A53](A53.md), [A54](A54.md), [A55](A55.md), [A56](A56.md), [A57](A57.md) and [A58](A58.md).
