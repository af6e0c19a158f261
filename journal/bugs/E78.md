# E78: reads stopped beside two full disks if the primary died as it acknowledged the raise

**Status:** fixed

**How it showed.** In the review of [E76](E76.md). The operator had been told that the ledger was at level 3. Five replicas were up, and no read was answered.

**Cause.** Only the dead primary knew that the raise had committed. The new one could not commit it without the full disks, which waited for it to gossip level 3.

**Fix.** A replica also vouches if the uncommitted end of the view's log holds the raise. Its superblock first requires that level, as for a raise in the log.

**Test.** `reads_go_on_beside_two_full_disks_if_the_primary_dies_as_it_acknowledges_the_raise`

**Cost.** Below level 3, a full replica fetches a view's uncommitted blocks once, to look for the raise.

**Review.** The full disks lost power at each of their first 40 calls, and all six were rolled back and forward. No payment was lost, and every disk with an
overflowed block required level 3. The binary of 2245b39e refused to start on the vouching disks.
