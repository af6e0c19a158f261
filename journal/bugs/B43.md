# B43: a cluster on old disks goes on taking payments

**Status:** fixed

**How it showed.** The halt of [B4](B4.md) ended at the next power cut, if anything had been logged before it began. A hold that expires at the
start is enough. And it never began if the store first answered a checkpoint or more after the start.

**Cause.** Each cold start compared the store only with its own log. And a replica waited for the hash of its own block in memory,
after that had moved to a table.

**Fix.** The superblock keeps the length of the log that the store continues. A later cold start halts at once, and compares from there. It is
forgotten on joining a running cluster, or once no store has such a log. The audit's own look-up of the hash now counts.

**Test.** `old_disks_that_have_logged_something_still_refuse_payments_after_a_power_cut`,
`old_disks_are_noticed_even_if_the_store_first_answers_after_several_checkpoints`

**Cost.** Eight more bytes of the superblock that were zero. An earlier release ignores them, and clears them when it writes.

**Review.** A replica that is down during the way out, and next starts with all the others, brings the halt back until it is restarted alone. The others
cannot tell that from a halt which only it had seen. `a_replica_that_missed_the_way_out_takes_it_after_the_next_cold_start`
