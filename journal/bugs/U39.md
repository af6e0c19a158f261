# U39: a bank took a hundred times its limit of undated IDs

**Status:** fixed

**Found by** an independent test of 0.6.0's limits, by a model.

**How it showed.** With a limit of 1,000 and a budget of 100,000, a bank sent random IDs whose version digit was 8. It got the whole budget, for good, and another bank was refused. The metric showed 1,000.

**Cause.** A hundred lines of an import counted as one ID, and the ledger knew such a line only by its ID's version. The discount dates from level 5, where every sender had a limit of a million.

**Fix.** From level 7 every new ID counts in full. Earlier ones keep their discount, so that the raise stops no bank that has imported files. `mendlog_bank_undated_ids` counts all of them, at every level.
With no limit set, one bank could also take the whole budget with ordinary IDs. It now gets [four fifths](../bank-shares.md).

**Test.** `from_level_7_an_id_that_looks_imported_counts_in_full`, `from_level_7_a_bank_with_no_limit_of_its_own_leaves_a_fifth_of_the_undated_ids`

**Cost.** An operator that has set `undated-ids` must allow for imports. Level 6 is frozen, so the bug stays until the raise.
