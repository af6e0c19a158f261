# A46: a replica forgets a promise that its stamp shows

**Status:** fixed

**How it showed.** `make enumeration` failed. Both of a promise's writes to the main file are lost, and a power cut then destroys the
spare pair. The replica started in its earlier view, although the stamp had the lost version's number.

**Cause.** A newer stamp was always taken for a write that a power cut had interrupted. Before there was a stamp, such a disk was an old one.

**Fix.** The stamp says whether its version is critical. If it shows that a later critical version may have been written, and the spare
pair is destroyed, the replica counts as empty. The enumeration accepts that doubt, since the bytes are those of a forgotten promise.

**Test.** `two_lost_writes_and_a_cut_that_destroys_the_spare_pair_lose_no_promise`,
`a_later_stamp_shows_that_a_destroyed_spare_pair_may_have_held_a_promise`

**Cost.** One byte of the stamp. A replica is empty if a cut lets only a critical version's stamp land, and both spare slots are then destroyed.

**Review.** Read only. The enumeration's new excuse needs both spare slots gone and a stamp that covers a later critical version, which are a forgotten promise's bytes. Its check of safety is unchanged.
