# U31: a grant that is retried after a restore runs another proposal

**Status:** fixed

**Found by** an independent test of the clients and gateways, by a model.

**How it showed.** An operator read a proposal of 1,250, and got no answer to the grant. After a restore, one of 9,000,000 had that position, and the retry paid it.

**Cause.** The command named a proposal by its position alone. The libraries also send its time.

**Fix.** `grant` takes the incarnation, which is 0 by default, and refuses another. `show` prints the whole command. The refusal does not, so that the proposal is read again.

**Test.** `a_grant_from_before_a_restore_runs_no_later_proposal`

**Cost.** Scripts that grant on a restored ledger need one more flag.
