# W277: a lagging replica turns a payment away during a cold start

**Status:** open

**Found by** `make evaluation`, by a model.

**How it showed.** In 37 of the 5,000 cases with crashed and lagging replicas, the one payment was refused as "fallen behind". In the first of them, all three replicas were still starting. The refusal invites a retry, but the evaluation counts it as wrong, and so fails. The manual's earlier figure was none.

**Cause.** Not traced. A replica that lags [turns callers away](../left-behind.md), even though no other is serving yet.

**Fix.** None was tried: it was found after the last change to the product.

**Test.** `known_bug_w277_a_lagging_replica_holds_a_payment_through_a_cold_start`
