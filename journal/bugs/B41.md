# B41: a fork inside one of a copy's objects is hidden from a restore

**Status:** fixed

**How it showed.** A copy uploaded a longer log, in objects of several blocks, and the real cluster then made one payment. A restore
followed the copy's log, and did not say that there were two.

**Cause.** The audit of [B4](B4.md) compared only the hashes in keys. No key named a block that the real log had reached, so no record of
the fork was left.

**Fix.** The audit also reads the block just after the committed log from an object that goes beyond it, and compares its parent hash.

**Test.** `a_fork_inside_one_of_the_copys_objects_is_seen_by_a_restore`

**Cost.** One small read in each audit, while a store has a longer log.
