# S646: the status said that a restore would end at position 0, and a plan did not say what was already given up

**Status:** fixed

**Found by** an independent test of 0.6.0, by a model.

**How it showed.** In the first second after a recovery, the status said that a restore would lose the whole log, although both stores had it. A recovery also listed entries that an earlier restore had given up, as if they were a new loss.

**Cause.** A replica counts a store's log from 0 until it has seen the new incarnation's there. The plan knew which losses were on record, and did not show that.

**Fix.** The status says that the loss is not known yet. The plan marks such a loss. It still lists it, and so such a recovery still leaves the ledger closed.

**Tests.** `a_store_that_has_yet_to_be_listed_after_a_recovery_is_not_taken_for_empty` and `recover_migrates_the_directories_of_every_level`.
