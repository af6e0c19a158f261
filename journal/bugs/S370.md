# S370: a repeat of a loaded hold of over 30 days was called invalid

**Status:** fixed

**Found by** an independent test of the promises, by a model.

**How it showed.** A bank sent a 90-day hold again after a migration. It got `INVALID_ARGUMENT`, which says that nothing ran, although its money was held. The Rust and Java clients refused it without asking.

**The kind.** A check that comes before the look-up of the ID, and that an accepted transfer need not have passed. Comparing the checks of loaded transfers, of 0.5.0 and of today gave three:

| A repeat of | Got | Now |
|---|---|---|
| A loaded hold of over 30 days | `INVALID_ARGUMENT` | Its first outcome. While the load is still running, `UNAVAILABLE` |
| A return with a forged original, which releases accepted before they read the payment | `INVALID_ARGUMENT` | Its first outcome, or a conflict |
| A chain, whose links a load drops | A conflict | Its first outcome |

Two refusals stay, since each names what to change and the changed repeat gets its outcome: a reference of over 35 bytes without `long_references`, and an `import` from before 0.4.0.

**Fix.** The length of a hold is no longer part of a request's form. The frontend reads whether the ledger is sure to refuse the ID as a repeat, as it does for a restore's fence, and answers `INVALID_ARGUMENT` otherwise.
The ledger also refuses any such hold that turns out to be new. So level 6 can log a long hold that is not loaded, as a duplicate.

**The other option** was a new outcome for a hold that is too long, which needs no read. But a new hold would then use up its ID and get another answer than 0.5.0 documents, and every client would need the outcome.

**Tests.** `a_repeat_gets_its_first_outcome_even_if_only_a_load_could_have_placed_it`, `a_loaded_hold_of_over_30_days_can_be_repeated_and_a_new_one_cannot_be_placed` and
`a_forged_return_whose_id_has_moved_money_is_told_so`. The simulator's loader now repeats half of its holds unchanged.
