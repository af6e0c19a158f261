# B3: `restore --yes` stops a running cluster with no warning

**Status:** open, partly fixed

**How it showed.** With `--to-position`, or with an idle cluster, `restore --yes` superseded six running replicas. They
acknowledged up to 184 more payments, which the new ledger lacked.

**Cause.** The restore watched only the part of the log that it kept, and an idle cluster shows nothing in the archive.

**Fix.** Before it changes anything, a confirmed restore writes a roll call under `incarnations/`, which every probe lists
anyway. A running replica answers it. The restore waits five seconds, also watches the real end of the log, and refuses on
any sign of life, even with `--confirm`, unless `--stop-old-cluster` is given. A heartbeat object was rejected: it needs
clocks, and would be overwritten for ever in a versioned bucket. What is left: a cluster that cannot write to the store cannot
answer, and nor can an idle one of the previous release. In the store, either looks exactly like a cluster that has lost every
disk. So the only complete fix is for `--yes` to refuse every plan without salvaged disks, which would leave scripts no way to
restore from the archive alone. Next, try asking the replicas themselves, when the configuration has their addresses.

**Test.** `a_restore_does_not_stop_an_idle_cluster_unless_it_is_told_to`,
`a_running_cluster_answers_a_roll_call_even_if_it_is_idle`,
`known_bug_b3_a_restore_notices_a_running_cluster_that_cannot_write_to_the_store`

**Cost.** A restore with an archive takes five seconds longer on its first machine, makes its plan twice, and leaves one or
two small objects even if it is refused.

**Review.** A cluster whose store refuses its writes is still stopped with no warning, so the status was changed from fixed.
