# B105: a restore cannot skip a search that takes days

**Status:** fixed

**How it showed.** Found in review of [B102](B102.md), whose fix caused it. Every plan listed all the archived history, and did so again when it was confirmed.
For a year's ledger that is an estimated day for each store, each time. The command did not say so, and no flag avoided it. That brought back [B70](B70.md).

**Cause.** Only a listing of all the history can rule out a second log, so the fix made that unconditional.

**Fix.** The full search is still the default. Before a long one, the command says so and names `--quick-search`, which searches only the last epoch or 4 GiB.
If there is more history, that plan warns that it may keep a copy's log. `--yes` refuses it, even with `--allow-unread-history`.
The flag also holds when the plan is made again, at confirmation or in a rerun that is given it.

**Test.** `a_quick_search_leaves_out_old_history_and_warns_of_that` (deleted in 6033abcc), `a_long_search_names_the_quick_one_which_a_person_must_confirm` (deleted in 7bb174e1)

**Cost.** The operator must choose between the wait and the risk. A script that gives `--yes` always waits.

**Review.** Its code was read. Every new or renewed plan that leaves history out has the warning, and `--yes` refuses it. Nothing was found.
