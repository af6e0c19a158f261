# A188: `recover` drops a payment that full disks have recorded as committed

**Status:** fixed

**How it showed.** In the review of [A162](A162.md), with no copy. Two full disks vouched for a payment, and the two logs that had it were lost.
Another disk had an abandoned block of a later view in its place. The plan kept that one, without a proof, and listed the payment as dropped.

**Cause.** A vouched commit point beyond the furthest log's only withheld the proof. It did not take part in choosing the log.

**Fix.** The kept log must pass through the furthest such point whose blocks are all to be had.

**Test.** `an_abandoned_block_does_not_outrank_a_payment_that_full_disks_know_to_be_committed`

**Cost.** None.

**Review.** Eight mixes of wiped disks, lost superblocks and disks left out were run. The payment was kept unless both logs and both vouching superblocks were lost, and no plan claimed a proof.
