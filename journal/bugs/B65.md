# B65: an entry that is intact in a damaged archived block is called lost

**Status:** fixed

**How it showed.** From the inventory of limits. Two stores each had a block damaged in a different place, and no disk had it. Its entries were
reported lost, although each was intact in one store. So were entries that every disk had lost, if their archived block was damaged elsewhere.

**Cause.** Only disks' damaged copies were spliced. A store's block was used whole or not at all.

**Fix.** A read of the archive splices a log block that both stores have damaged, and the scrub then uploads it again. That serves old reads and
restores too. A repair adds each store's damaged copy to those from the disks. The block's hash verifies the result. A check of one store does not splice, so it still reports the damage.

**Test.** `pruned_history_is_spliced_from_two_stores_that_both_have_it_damaged`, `an_entry_that_every_disk_has_lost_is_spliced_from_a_damaged_object`

**Cost.** One more read of a damaged object.

**Review.** A restore was tried from two stores with every log block damaged. History was spliced, but the end of the log was not: [B78](B78.md).
