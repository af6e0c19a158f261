# B3: `restore --yes` stops a running cluster with no warning

**Status:** fixed

**How it showed.** With `--to-position`, or with an idle cluster, `restore --yes` superseded six running replicas. They
acknowledged up to 184 more payments, which the new ledger lacked.

**Cause.** The restore watched only the part of the log that it kept, and an idle cluster shows nothing in the archive.

**Fix.** Before it changes anything, a confirmed restore looks for the old cluster in two ways, and refuses on any sign of life, even with
`--confirm`, unless `--stop-old-cluster` is given.

- It writes a roll call under `incarnations/`, which a running replica answers, and watches the real end of the log for five seconds.
- It asks the replicas themselves, at the addresses that they have recorded in the store and at those in its configuration. A status names the
  ledger, so empty replicas and other clusters at the same addresses do not count. A replica that gives no status is recognized by its
  certificate or by its answer to a hello, and counts. So does a port that accepts and stays silent. The previous release answers all of these.

Silence shows nothing, so `--yes` without `--salvage` also refuses if most replicas neither accept nor refuse a connection. A person may still confirm that plan.

What is left is a cluster that cannot answer through the store (it cannot write there, or is an idle one of the previous release), **and** of which the restoring machine knows
no address, or whose firewall rejects connections, or drops them while a person confirms. (A cluster that was once twice its size is counted at that size, so its firewall may drop them too.) Take a second run in which that cluster stopped, or was destroyed, just after its last
write to the store. The store holds the same bytes, and every connection fails in the same way, so the command sees the same in both. It must restore in the
second, which is what the archive is for, and so it does in the first. The only other choice is to refuse `--yes` from the archive alone even when every connection is refused. That moves the
same guess to the script's `--confirm`.

**Test.** `a_restore_does_not_stop_an_idle_cluster_unless_it_is_told_to` (deleted in 7bb174e1), `a_running_cluster_answers_a_roll_call_even_if_it_is_idle`,
`a_restore_notices_a_running_cluster_that_cannot_write_to_the_store`, `a_restore_notices_a_replica_with_tls_unless_it_says_that_it_is_empty`,
`a_restore_asks_the_configured_peers_of_a_release_that_records_no_addresses`, `an_unattended_restore_does_not_take_a_cluster_that_it_cannot_reach_for_stopped` (deleted in 7bb174e1),
`a_cluster_that_cannot_be_reached_and_cannot_write_is_not_taken_for_stopped`

**Cost.** A restore with an archive takes five seconds longer on its first machine, and ten more if a dead machine's address drops packets. It makes its
plan twice, and leaves one or two small objects even if it is refused. With TLS and no operator's certificate, it refuses while empty replicas
run at the old addresses. After the loss of most machines, a script needs `--confirm`. Format: one small object for each replica and address, which earlier releases ignore.

**Review.** Held on real processes with TLS: a web server or a black hole at an old address, a drill, and a new cluster started machine by machine refused nothing.
A silent port and an empty replica refused, and the help named a way on that worked. A second review found that the proof took an address that drops packets for a stopped replica, and added the refusal above.
A third found two mistakes in that refusal: [B101](B101.md) and [B103](B103.md). It counts the addresses of every incarnation, so machines that were given up long ago
also make a script need `--confirm`.

**The last fix.** All of the above took silence for a stopped cluster. Both commands now refuse until a majority of the old replicas are shown stopped or are named
with `--gone`, `--yes` refuses any plan from the archive alone, and `--stop-old-cluster` is gone.
