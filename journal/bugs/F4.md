# F4: `recover` does not report abandoned blocks from before the furthest commit point

**Status:** fixed

**How it showed.** A primary logged five entries alone, and the others then committed other entries there. `recover` on all six said "DROPPED: nothing",
and saved no copy. If old disks had already caused a loss, such a block could be the only copy of an acknowledged entry. `checks/recovery.py` showed it.

**Cause.** Only blocks beyond the furthest commit point were compared with the kept log, because surveys had no hashes from before it.

**Fix.** Every intact block beyond its own disk's commit point is reported and copied, unless it is known to be kept. A survey now gives the views of the
committed blocks after its checkpoint, which is enough to tell. If the kept log is too far ahead even for that, the block is copied, and the report says that it may
also be kept. The simulator's checker had the same exemption, and has lost it.

**Test.** `an_abandoned_block_from_before_the_furthest_commit_point_is_reported_and_copied`, `recovery_reports_are_true_whatever_the_disaster`

**Cost.** A disk that is far behind may have blocks copied that were committed.

**Review.** The checker was read, and is stricter than it was. It holds in the random disasters.
