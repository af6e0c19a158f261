# K201: rolled-back machines pay without a silent store's payments

**Status:** fixed

**Found by** an independent review of the known bugs, by a model. The project had listed it as a cost of [the anchors](../anchors.md#costs), and had weakened the guarantee to match. 0.5.0 did not have it.

**How it showed.** There are three anchors. The first store lags, and the second has a later payment. Every machine is rolled back whole, and starts while the second store is down.
After five seconds the cluster paid, at positions that were already used. It halted when that store answered.

**Cause.** A majority of the anchors excused a silent store. A majority shows that no plan has replaced the cluster, but says nothing of what the third has been given.

**Fix.** A cold start waits until each store in the anchors' set has been compared with the log, or has been dropped. The set decides, since a rolled-back machine's log and settings may be older than the store.
[The design](../every-store.md) has the other options.

**Test.** `old_disks_never_pay_without_a_silent_store_although_the_other_two_anchors_are_a_majority`. The test that demanded a start with any one anchor down demanded this bug. It is now
`with_three_anchors_a_start_with_a_site_down_needs_no_operator_if_each_stores_log_can_be_read` and `with_three_anchors_a_start_with_a_site_and_its_store_down_takes_one_command`, and on real processes `with_a_third_anchor_a_start_needs_the_operator_only_if_a_store_is_destroyed`.

**Cost.** After a power cut with a store down, nothing is paid until the store returns or the operator runs `mendlog anchor drop`. A running cluster is not affected.
