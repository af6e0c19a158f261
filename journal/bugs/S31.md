# S31: the simulated operator gives a store another ledger's identity

**Status:** fixed

**Found by** CI's random seed 98, with six replicas.

**How it showed.** A restore's plan was refused: "the stores and disks that were given do not all hold the same ledger". The refusal was right.

**Cause.** A mistake in the simulator. A store was emptied, took one more upload, and so had a log object and no identity. A cold start waited for it.
The simulated operator wrote a new identity, with the ledger that the first running replica reported, and that replica had another ledger's disk.
Half a minute later the planner found two stores that named different ledgers. `mendlog archive identify` asks no replica: it reads the ledger from the store's keys.

**Fix.** The simulated operator reads it from the keys too. For a store with an unreadable identity and no objects, it asks only replicas whose disks are the cluster's own.
No check has changed, and nothing more is drawn from the random generator.

**Test.** `mendlog simulate --clusters 1 --seed 98 --replicas 6` failed before, and now restores and passes. There is no directed test.

**The product's part.** `Identity::claim` accepted the wrong identity, because it looked for another ledger's incarnations and not for its log keys. It now looks for both: `a_bucket_that_has_only_another_ledgers_log_is_not_claimed`.
