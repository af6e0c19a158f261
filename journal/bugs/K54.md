# K54: replicas with no fault refuse calls

**Status:** fixed

**Found by** the black-box lab, by a model.

**How it showed.** Healthy replicas answered "fallen behind" or "cut off", mostly on busy cores. The lab's *history* broke in most long runs.

**Cause.** Any lag of 150 ms counted as a fault, as did one late round of gossip. Busy machines have both all the time, and [K75](K75.md) made them longer.

**Fix.** Calls wait for a lag of up to 2 s, unless its cause shows. See [the options](../left-behind.md#a-lag-is-not-a-fault).

**Test.** `a_replica_that_waits_a_second_for_one_batch_refuses_nothing`, `a_replica_whose_applying_keeps_stalling_briefly_refuses_nothing`, `peers_that_stall_for_a_moment_do_not_make_a_replica_refuse_calls`, and [the lab's runs](../results/2027-01-09-serving.md).

**Cost.** A read can wait 2 s at a lagging replica. An isolated replica refuses after 430 ms instead of 130, and one on a steadily late line after 700 ms instead of 300.
