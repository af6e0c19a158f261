# S126: a third anchor whose puts hang delays a cold start by a minute

**Status:** fixed

**Found by** an independent test of the runbooks, by a model.

**Cause.** One job writes to every anchor that has answered a read, and ends only when all of them have. A store that hangs on puts is left out sooner, because its comparison with the log makes a put. Nothing tried the third.

**Fix.** A start writes only to the two stores if both count, and tries all three if that fails. The serving primary then gives the record to any anchor that lacks it, in that anchor's own job.

That held only if the primary compared both stores before any peer did, which a quicker comparison later exposed. The primary now waits up to five seconds for its own answers.

**Test.** `a_third_anchor_whose_puts_hang_does_not_delay_a_start`, `a_running_cluster_gives_an_anchor_that_was_put_back_its_newest_record`

**What is left.** The start that first makes it an anchor must still write to it, and waits for its timeouts.
