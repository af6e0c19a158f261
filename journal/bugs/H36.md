# H36: a plan from disks of just after a recovery can omit a store that was left out

**Status:** fixed

**How it showed.** Disaster 808000040000289: "sim://0 was not read, and is not listed". Disasters 808000041000037, 808000043000005 and 808000043000605 have the same message. Their traces were not read.

**Cause.** A recovery empties the log's set of stores until each is recorded again. A checkpoint from between the two names no store. If the operator gives only such disks, and leaves a store out, the planner does not know of it, and its later payments are not listed.
The commands also read the stores in each disk's note, which should hide this unless the notes are lost too. That was not tested.

**Fix.** The stores that an incarnation's plan read count as its stores. If no source has that plan, the list says so. See [the census](../census.md).

**Test.** `a_store_is_required_although_the_disks_are_from_just_after_a_recovery`
