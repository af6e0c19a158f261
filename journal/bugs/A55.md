# A55: after one change of addresses, a replica that crashed before it wrote its note is taken for a copy

**Status:** fixed

**How it showed.** In the review of [A30](A30.md). That replica was the last holder of a payment, beside one old disk and two that lagged. No view formed.

**Cause.** It told its peers of its new environment before that was on its disk. They noted it, and then denied the one that its disk still showed.

**Fix.** A replica tells its peers only what it has flushed.

**Test.** `rule_17_one_change_of_addresses_is_survived_if_the_last_holder_crashes_before_it_notes_it`

**Cost.** None.

**Review.** Its test fails if a replica announces its environment before the flush. Nothing else was found.
