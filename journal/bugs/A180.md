# A180: a payment between sites takes two round trips, or three, where it took one

**Status:** open, tried and failed

**How it showed.** Three tests failed with [A53](A53.md)'s fix, and were then run only with its wait switched off. With the shipped settings:

| Test | Limit | Now |
|---|---|---|
| A payment between sites with a round trip of 10 ms | 17 ms | 25 to 30 ms through the primary, and 35 to 40 ms through another site |
| A payment beside a backlog of expiries, with a round trip of 80 ms | 200 ms | 245 ms. Its six messages alone take 240 ms, and the other bank's hold still expires on time |
| A distant backup whose answer from the primary is lost | It answers from its own state | `UNAVAILABLE` at the deadline, if every repeat of that answer is lost too |

**Cause.** A batch takes effect only once four superblocks record its commit, and only the primary counts those records.

**Fix.** None. One round trip is impossible beside A53's fix: a replica can record a commit only after four have acked it, and the answer needs four records.
With two replicas in each site, each of those steps crosses between sites. A53's first fix skipped the wait on a busy cluster, and could lose a payment.
Distant backups could count the records themselves, which would save their extra messages, and might meet the other two limits. That needs a new protocol, and was not tried.

**Test.** `known_bug_a180_a_recorded_payment_through_any_site_takes_one_round_trip_and_not_two`,
`known_bug_a180_a_payment_beside_a_backlog_of_expiries_takes_under_200_ms_between_far_sites` and `known_bug_a180_a_frontend_answers_a_recorded_payment_from_its_own_state`

**Cost.** None.

**Review.** The changed tests are as strict as before, and every test that runs without the wait has a form that runs with it. In `end_to_end.rs` that form hit only
the record's superblock, so the same faults now also hit the writes that this release's acks rest on.
