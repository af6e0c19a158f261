# B80: a restore drops, with no warning, payments in a store that an earlier restore never saw

**Status:** fixed

**How it showed.** Found in review of [B74](B74.md). A restore was made from one store, while the old cluster reached only the other, and went on taking payments.
A later restore was given both. It kept the restored cluster's log, lacked those payments, and had no warning, so `--yes` would take it.

**Cause.** An incarnation that one store called superseded counted as given up in both. And another incarnation was compared only where its longest log ends, so
a copy that had been recovered hid the real cluster's shorter log in the other store.

**Fix.** A plan warns of another incarnation's entries in any store that does not call it superseded, unless a store that does has them too. It also warns if that incarnation's stores differ.

**Test.** `a_restore_that_never_saw_a_store_has_not_given_up_the_payments_in_it`, `a_recovered_copy_in_one_store_does_not_hide_the_real_payments_in_the_other`

**Cost.** After a restore from the store that lagged, the next one from both warns of what the first lost.

**Review.** A test fails without the comparison of the other incarnation's stores. A store that lacks both the superseded mark and the end of that log gives a needless warning. The warning outlasted the second store's return. One lost origin brought the loss back: [B84](B84.md).
