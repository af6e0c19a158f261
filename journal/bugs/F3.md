# F3: a replica that restarted with no room at all never pruned

**Status:** fixed

**How it showed.** The store was down until all six disks were full, and all six were restarted. When the store returned, four pruned and writes resumed.
Two had no bytes free, and stayed `recovering` for good. `checks/room.py` showed it in one run of two.

**Cause.** The fix of [B15](B15.md) has a replica recheck an epoch before pruning it, and passes ran only once the replica had rejoined. A replica with no
room cannot rejoin until it has pruned. The fix of [E4](E4.md) makes that state likelier, since a replay may use up the reserve.

**Fix.** The recheck runs on a replica that has not rejoined, too. It covers only an epoch whose marker in the store has the hash of the replica's own checkpoint.

**Test.** `a_backup_that_restarts_with_no_room_at_all_makes_room_when_the_archive_returns`

**Cost.** None.

**Review.** In 16 seeds, one or two replicas restarted with no room. They pruned and rejoined if the store was whole, and also if it had lost log objects or
indexes, with no objection from the checker of removals. Those that saw an empty store in its place pruned nothing. `checks/room.py` passed its restart on full disks, before the fix of [E5](E5.md).
