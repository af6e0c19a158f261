# W182: a site passes over a rival restore of a lower generation

**Status:** fixed

**Found by** an independent test of the fixes, by a model.

**How it showed.** One site ran its restore twice, and declared the other site's store gone both times. The other site then restored from that store, and paid. When the first was given the store, it went on without those payments.

**Cause.** [W152](W152.md)'s fix took any lower generation for earlier than the plan. But each site counts its own generations.

**Fix.** A store that was declared gone is excused only for an incarnation that this plan, or one before it in the log, knew of: an ancestor, or one that its list names. The notes of accepted losses, and an earlier release's `superseded` marks, still go by generation, since neither has such a list.

**Test.** `a_rival_restore_of_a_lower_generation_halts_a_site_that_never_knew_of_it`

**Cost.** Such a store now also halts the cluster for a rival that ran before the plan and left no trace in its sources. A recovery that reads the store ends the halt.
