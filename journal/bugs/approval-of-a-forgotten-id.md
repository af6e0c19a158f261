# A library's approval pays a forgotten ID again

**Status:** fixed

**Found by** a review of the fix of [N1](N1.md), by a model.

**How it showed.** `approve` paid under an ID that `mendlog approval grant` refused.

**Cause.** The search of the archive was in the command.

**Fix.** The replica makes it in `Approve`, for the operator and the debited bank. The command keeps its own, which also covers replicas of the previous release and says at once if a search is too long.

**Test.** The search was later replaced by [a refusal in the ledger](../old-ids.md), which `an_id_that_was_forgotten_before_the_upgrade_is_not_paid_again` covers.

**Cost.** A few reads for a proposal with random IDs, and the archive if either sender has forgotten any.
