# H31: after a cold start, a write is told of an overload instead of a lost entry

**Status:** fixed

**How it showed.** Seed 808000000000128, and five others: "is lost, yet a write got Err(Overloaded(PointReads))".

**Cause.** A write that may have run is looked up first. A start that cannot apply its log is never cleared, so it holds every look-up, and the queue shed them as it does under load.

**Fix.** A held look-up is now refused with the reason for the hold: `DATA_LOSS`, or else `UNAVAILABLE`.

**Test.** `a_retry_behind_a_lost_entry_is_not_told_of_an_overload_after_a_cold_start`
