# B76: `archive verify` passes a store from which the ledger cannot be restored

**Status:** fixed

**How it showed.** Found in review. A restored ledger's origin object was lost, with no cluster running to mend it. `restore` refused, but the check took the
replaced incarnation for the newest, and read none of the later log.

**Cause.** Only a plan looked for the log of an incarnation that is not listed.

**Fix.** `archive verify` and `archive repair` look too, and fail. The error says where the store keeps a copy of the origin.

**Test.** `a_lost_origin_does_not_make_a_check_pass_on_the_replaced_incarnation`

**Cost.** None.

**Review.** Each small object, log object and manifest of a restored ledger was lost or garbled in turn, and each call was answered wrongly in turn, with one store, with two, and
after a recovery. The check never passed where a restore was refused. Siblings are [B81](B81.md), [B91](B91.md), [B92](B92.md) and [B94](B94.md).
