# S105: one slow clock fences new payments after a restore

**Status:** fixed

**Found by** an independent test of [the fence](../restore-fence.md) on real processes, by a model, before any release had it.

**How it showed.** One replica's clock was 3 s slow, and it refused every new payment with a version 7 ID.

**Cause.** It compared the ID's date with its own clock, and doubted any that was ahead, for good.

**Fix.** It uses the cluster's upper bound, and doubts no date that is over an hour after the opening.

**Test.** `a_transfer_passes_by_its_date_by_naming_the_incarnation_or_if_undated_by_its_senders_word` has the hour. Only the tester's script has the slow clock.

**Cost.** A sender whose own clock is fast is still fenced for that hour.
