# B95: `--from-incarnation` drops a later incarnation's payments with no warning if its origin is lost

**Status:** fixed

**How it showed.** Found in review of [B84](B84.md). With the origin intact, the plan warned of those payments. Without it, `--yes` would have taken the plan.

**Cause.** A plan looked for the log of a later, unlisted incarnation only if the operator had named none.

**Fix.** It always looks. If the operator has named one, that is a warning, so the flag is still a way round a lost origin.

**Test.** `a_restore_from_a_named_incarnation_warns_of_a_later_one_that_has_lost_its_origin`

**Cost.** None.

**Review.** Read, and its test run. Nothing was found.
