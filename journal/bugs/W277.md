# W277: a lagging replica turns a payment away during a cold start

**Status:** fixed

**Found by** `make evaluation`, by a model.

**How it showed.** In 37 of the 5,000 cases with crashed and lagging replicas, the one payment was refused as "fallen behind". In the first of them, all three replicas were still starting. The refusal invites a retry, but the evaluation counts it as wrong, and so fails. The manual's earlier figure was none.

**Cause.** The rule for a line that is steadily late counted rounds of gossip from peers that were not serving. A replica that had loaded its shorter log, and then waited 700 ms for a view, seemed to trail them seven times running.
My first guess was that peers which replay an old log pass for peers that go on. A trace showed that no view had formed at all. [W272](W272.md) has another cause, and stays open.

**Fix.** Only a peer that serves counts. All 37 cases now hold the payment until the cluster asks for `accept-log`, as their lost tails require, and no case of `make evaluation` goes wrong.

**Test.** `a_lagging_replica_holds_a_payment_through_a_cold_start`

**Cost.** None.
