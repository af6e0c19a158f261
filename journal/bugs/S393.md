# S393: one lost message keeps a cold start waiting for a copy's pruned disk

**Status:** fixed

**Found by** a review of [S21](S21.md)'s fix, by a model.

**Cause.** The replica said only once that it withdraws.

**Fix.** It says so ten times, a gossip period apart, and then stops. If all are lost, its peers see a replica that had the longest log and has gone silent. So would they if it had the only right disk, so they wait for the operator.

**Test.** `rule_17_five_replicas_start_although_a_pruned_copys_first_word_of_its_withdrawal_is_lost`. The two tests that lose every such message still need `accept-log`.
