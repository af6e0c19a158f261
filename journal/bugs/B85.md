# B85: `archive identify` with the wrong geometry makes a restore short, with no warning

**Status:** fixed

**How it showed.** In the review of [B83](B83.md), whose fix caused it. A `tiny` ledger of 29,300 entries was identified as `standard`. The plan kept 13,200 with no warning,
and `archive verify --replay` passed.

**Cause.** The geometry decides the directory of each log object, and readers ignore a key in any other. The command took the operator's word, even beside a store with an intact
identity. Replicas accepted such an identity too, and went on uploading under it.

**Fix.** The command prefers an intact identity in any store that it is given. Otherwise it refuses if another geometry can read a base checkpoint, or explains more log keys.
A replica calls a store `foreign` if its identity has another geometry. A stray directory such as `01-02` is no longer taken for a ledger.
Where nothing tells two geometries apart, as before the first epoch of `small`, both find the whole log.

**Test.** `a_store_is_not_given_an_identity_with_a_geometry_that_would_hide_its_log`, `a_cluster_uploads_nothing_under_an_identity_with_another_geometry`

**Cost.** If the wrong one of two such geometries is given to a store whose cluster still exists, uploads to it stop until `mendlog-identity` is deleted.

**Review.** The command-line test fails without the refusal. On six real processes with two stores, `standard` and `small` were refused for a `tiny` ledger, and the runbook worked.
A lagging store that was identified alone still made a restore from both short: [B96](B96.md).
