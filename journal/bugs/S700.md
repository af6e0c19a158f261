# S700: the simulator takes a forgotten, dated hold for the payment of an undated transfer

**Status:** fixed

**Found by** CI, in `smaller_clusters_keep_every_guarantee`.

**How it showed.** Seed 38 with three replicas broke `Once`. A bank's hold was named by its date, accepted and forgotten. The operator then sent a different, undated payment with that ID, which was refused for lack of funds. The bank repeated that payment, and was told of that refusal.

**Cause.** The checker was wrong. The answer was true, since that payment had not been paid and never can be. The manual says that such an ID, with a later date *or none*, names a new payment. The checker knew this for a later date, and for none only if the caller had sent both.

**Fix.** It now excuses an accepted use in one more case, and only if all of this holds: the use is named by its date, it comes before the refusal, it is a different transfer, and neither the refusal nor the repeat has its date. A payment that has only lost its date still counts against a refusal.
The first attempt excused only a refusal with no date at all. Seed 153 with six replicas then showed one that had a date and was not named by it.
Changing the replica to answer with a conflict was rejected. That frees the sender just the same, and whether a search meets the old hold depends on where the ID window is, so retries would differ.

A second model agreed that the answer was right, but found the exemption too wide. It passed "never ran" beside a payment in the window, so it now needs a refusal that was decided, which shows that the payment had been forgotten. It still accepts an earlier date, where the manual names only a later one or none.

**Test.** That test and `clusters_of_six_keep_every_guarantee_through_every_kind_of_fault`, with the same seeds.
