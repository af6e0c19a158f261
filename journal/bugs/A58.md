# A58: one sector from another founding makes a real disk look like a copy's

**Status:** fixed

**How it showed.** Seed 480091 formed no view. A sector of another founding had landed in `environment-0` on the replica with the longest log.

**Cause.** A note's checksum, new with [A30](A30.md), did not cover the ledger. The foreign sector passed for the newer copy, and named addresses that the peers denied.

**Fix.** The checksum covers the ledger ID, so such a sector is damage, and the other copy counts.

**Test.** `rule_17_a_sector_of_another_foundings_note_is_not_taken_for_the_last_holders`

**Cost.** None.

**Review.** Its planted bug is caught. Nothing else was found.
