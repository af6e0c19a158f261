# U34: an import that outlasts a restore reports undone lines as paid

**Status:** fixed

**Found by** an independent test of the clients and gateways, by a model.

**How it showed.** With a long `--deadline`, an import waited out a restore that lacked its marker and its first 2,000 lines. It exited with 0. A spreadsheet then rewrote the references, and the rerun paid the other 38,000 again.

**Cause.** The command never looked at the incarnation, and a name with no marker is taken for new.

**Fix.** The import's client is bound to the incarnation in which it began. A restore starts new processes, so it asks once on each new connection, before it sends anything there.

| Option | Verdict |
|---|---|
| Watch for a restore beside the write | It races with `open` |
| Log a late marker on noticing one | A killed command would never log it |
| Check after each request, and repeat the markers in each | Built first, and wrong. The request that was being retried still ran: [W243](W243.md), [W244](W244.md), [W245](W245.md) |
| An incarnation in each request | A new field, which a replica of 0.4.0 would drop |
| **Ask on each connection** | Chosen. It assumes that no proxy moves a connection's calls to another replica |

**Test.** `an_import_sends_nothing_to_a_ledger_that_has_been_restored_since_it_began`, and `a_client_that_is_bound_to_an_incarnation_outlasts_a_restart_but_not_a_restore`

**Cost.** An import makes one more connection, and one more read on each. Other clients pay nothing.

# U34 (0.6.0): holds expire early after a step of clocks that were once set back

**Status:** fixed

**Found by** an independent test of 0.6.0. Two machines started an hour fast and were corrected. All six clocks later stepped ten minutes forward, and a hold of 300 s expired after 8 s, with no warning.

**Cause.** A replica kept a step back as credit, so that correcting it would not look like a step. The credit never lapsed, so it hid a later step, and two such replicas confirmed that step to the rest.

**Fix.** There is no credit. The report proposed dropping it once peers agree with the clock, but that leaves the bug in a cluster of one. And the credit was needed only when nobody could confirm the
correction. In that case "right, set back, corrected" and "fast, corrected, stepped" are the same two jumps, so the replica must doubt the second.

**Test.** `a_clock_that_was_once_set_back_does_not_hide_a_later_step_forward`, which failed before.

**Cost.** If five or six clocks go back by over a minute and are then corrected, holds wait for `mendlog accept-time`.
