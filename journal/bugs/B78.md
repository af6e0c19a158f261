# B78: a restore stops at a block that both stores have damaged, although its entries are intact

**Status:** fixed

**How it showed.** Found in review of [B65](B65.md). Blocks after the newest checkpoint were damaged in both stores, in different places. The plan warned of a hole, and
dropped them and all that followed.

**Cause.** Two stores' copies were spliced only when a block was read by its hash. No table has the hashes of these blocks, so they were followed forward, and only whole.

**Fix.** Where the log stops short, each object is read backward from the hash in its key, which splices. A check of one store still reports the damage.

**Test.** `a_restore_splices_the_end_of_the_log_from_two_stores_that_both_have_it_damaged`

**Cost.** At a hole, a plan with two stores lists the rest of their logs once more.

**Review.** In 1,800 plans from two stores of one log, with objects removed or damaged at random, none was short without a warning, or warned of two logs.
