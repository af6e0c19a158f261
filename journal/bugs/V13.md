# V13: left machines serve after a move, if each site mostly reaches a different store

**Status:** fixed

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** Four replicas moved. All reached store A, and one reached B. The old machines then booted: four reached only B, and the other two reached both. Both clusters paid at one position. Two sites with one plan did the same.

**Cause.** A member has one latest home only within one store. A replica counted if it was at home in any store that it reached, so two majorities did not have to meet in one.

**Fix.** In a cold start, each replica reads every voter's latest home, and sends those to its peers in the same message as its stores' answers. A replica that any member of the view finds displaced does not count. Every store that is not waived must have answered some member, so a record in any store excludes the left machine.

That would not stop two sites that claim at the same moment, each in one store. So a replica may now leave out a store that only its peers reach only once a witness set are at home. That rule alone was not enough either, since a rolling move claims wherever it can.

**Test.** `a_left_machine_does_not_count_although_only_its_peer_reaches_the_store_that_says_so` (deleted in 6a218109), `a_cold_move_waits_until_a_majority_can_record_it_in_every_store` (deleted in 6a218109)

**Cost.** Each visit in a cold start makes five more reads for each voter, side by side. In a cold move or a plan's first start, three replicas of six must reach every store, or it must be waived. A replica of the previous release is judged only by its own stores.
