# S801: `mendlog dev` did not start after a run with `--no-archive`

**Status:** fixed

**Found by** [an independent test of level 7's fixes](../results/2027-01-10-second-tests-of-level-7.md), by a model, on the real programs.

**How it showed.** `mendlog dev --no-archive`, Ctrl-C, and then `mendlog dev` waited for its own new, empty archive. So did a first `--archive`. Both worked in 0.6.0.

**Cause.** [K10's second fix](K10.md) makes a cold start wait for an empty first store, since the manual adds one by a rolling restart. It exempted a cluster of one, which has no rolling restart. But `mendlog dev` has none either.

**Fix.** `dev` and `demo` start their replicas with a hidden flag, which gives them the same exemption. A store that the log records must still answer.

| Option | Why not |
|---|---|
| Let `dev` send `anchor drop` | It cannot tell this wait from that for a recorded store which has been emptied, and the two-person rule would refuse it |
| Let `dev` note that its last run had no archive | The directories of 0.6.0 have no such note |
| Exempt `--insecure` | `dev --tls` would still wait, and real clusters without TLS would lose the guard |

**Test.** `dev_takes_a_first_store_after_a_run_without_one`.

**Cost.** A cluster of `mendlog dev` has K10 as it had in 0.6.0.
