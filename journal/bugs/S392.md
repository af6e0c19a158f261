# S392: a new ledger at level 5 waits for good at its next start

**Status:** fixed

**Found by** [seed 2273726954000094](../results/2027-01-10-seeds-with-shared-ids.md) on 387f19e6. That seed was not replayed, but the scripted test ends with the same status.

**How it showed.** The second start of an empty ledger said that its stores had no current record of it.

**Cause.** A record lists the machines that its writer has heard of lately. The first start of a ledger did not ask how many those were, so a primary that was being cut off listed only itself.
At level 5 a start needs a majority of its machines in the record.

**Fix.** No record is written, at a start or later, unless a majority is in touch whose words of their machines are not overdue. A peer that has never given one is not waited for, since it may run the previous release.
Listing no machine in such a record was rejected, because a copy could then start on it.

**Test.** `the_first_record_of_a_new_ledger_waits_until_it_can_list_a_majority_of_the_machines`
