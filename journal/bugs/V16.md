# V16: an abandoned restore outranks the real log for good

**Status:** fixed

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** A restore was killed after its first upload, and the old cluster went on, as it may. `archive verify` then always failed, and every plan offered the abandoned entries as the furthest log: position 13, against 3,017.

**Cause.** Any incarnation with log objects made a claim, and claims rank by generation. Only the cold start excused a log that adds nothing but its plan.

**Fix.** The planner drops such a claim if no origin, start, `superseded` object or disk shows that the plan took effect, and an earlier incarnation's claim includes all that precedes the plan's entries, and goes on. The first attempt overlooked the records of filled disks, and so passed over a finished restore whose store had lost all of `incarnations/`. An existing test caught that. Dropping every unpublished claim was rejected: the upload may hold salvaged payments that no other source still has. The checker, by its own reading, still lists those entries, but needs no record of them.

**Test.** `a_restore_that_ended_before_it_told_the_old_cluster_to_stop_does_not_outrank_its_log`.

**Cost.** A few reads for each incarnation. The next plan still lists the abandoned one's cluster, and so has no witness and asks for `--gone`: a store that was not read may show that it ran.
