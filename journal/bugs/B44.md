# B44: a cluster that knows that its disks may be old answers reads

**Status:** fixed

**How it showed.** During the halt of [B4](B4.md), every replica answered reads from a ledger that lacked acknowledged payments.

**Cause.** The halt covered only writes.

**Fix.** Reads and feeds wait, and get `UNAVAILABLE`, at each replica that sees both the halt and the other log.

**Test.** `a_cluster_that_may_be_on_old_disks_answers_no_read`

**Cost.** If it was a copy that wrote to the store, reads stop too, until the operator takes the way out.
