# E23: one stray object stops pruning, or exhausts the memory of a restore

**Status:** fixed

**How it showed.** An empty object named like a distant epoch marker stopped pruning for good. One named like a distant log block made
`restore` and `archive verify` allocate a gigabyte a second.

**Cause.** A replica uploaded no epoch while the store listed a later marker than its own checkpoint. A restore collected every part up to
the last listed block.

**Fix.** A marker beyond every peer's checkpoint is ignored. A restore takes the parts a few at a time.

**Test.** `empty_objects_with_well_formed_names_stop_nothing`, `a_stray_key_far_beyond_the_log_costs_a_restore_nothing`

**Cost.** None.

**Review.** The fix was read, and its scripts were run again. Nothing was found.
