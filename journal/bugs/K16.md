# K16: two sites fill one plan, and both pay

**Status:** fixed

**Found by** an independent test of the known losses on real processes, by a model.

**How it showed.** Two sites each filled six directories from one plan, through different stores. They started together with both stores, were opened, and both paid.

**Cause.** A start only read the stores, so nothing made one of them lose.

**Fix.** A plan's first start [claims each member's first home](../numbered-moves.md) in every store, in one order.

**Test.** `of_two_sites_that_start_from_one_plan_only_one_serves`

**Cost.** That start waits for a store that refuses writes.

**What is left.** Two sites with the very same addresses look like one.
