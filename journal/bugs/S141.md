# S141: a copy that is made just after the raise to level 6 serves

**Status:** fixed

**Found by** seed 1000000013111336, of one replica.

**How it showed.** A member was copied 3 ms after the raise, and the copy counted on another machine. The simulator was then changed to copy only once every running replica had stored the table of machines.

**Cause.** A replica lists the machines once it has applied the raise, and stores that in a later superblock. In between, its disk was at level 6 and bound to nothing.

**Fix.** A member that is serving puts its own machine in the superblock that first needs level 6. That write precedes the raise's own entry. So a disk is either bound, or one that 0.5.0 could still run, and 0.5.0 may move by copying.

**Test.** `a_copy_stops_however_soon_after_the_raise_it_was_made`. With more than one replica, the random runs still wait for the table, since they may also wipe the copy's disk, and a blank disk on a new machine is a lawful replacement until then.
