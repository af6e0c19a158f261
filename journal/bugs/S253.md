# S253: a bank's retry is paid again after TLS has been turned off

**Status:** fixed from level 6

**Found by** reading the rules, by a model. It is [K26](K26.md) in the other direction.

**Cause.** Without TLS every caller is the operator, and its transfers took no bank's ID.

**Fix.** See [one owner](../one-owner.md#turning-tls-off).

**Tests.** `a_banks_retry_is_told_its_first_outcome_after_the_cluster_has_given_up_tls` and `a_banks_retry_that_comes_as_the_cluster_starts_without_tls_is_a_duplicate`
