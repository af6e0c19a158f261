# N9: adding a `fund` line pays a `pay` line twice

**Status:** fixed

**Found by** an independent test of imports and stores, by a model.

**How it showed.** A `fund` line went above a paid `pay` line with the same accounts and amount. The payment ran again, and the funding never did.

**Cause.** A derived ID leaves out whether its line is funding, so the two swapped IDs. Only dates and links were compared beforehand.

**Fix.** The import sends nothing if a derived ID ran as the other kind. That was the last column that neither the ID nor a check covered. Putting it in the ID would pay old `fund` lines again.

**Test.** `a_fund_line_does_not_take_the_id_of_a_paid_line`, `after_any_edit_kill_and_rerun_each_line_is_paid_once_or_the_import_says_why_not`

**Cost.** Such a line must go below its twin.
