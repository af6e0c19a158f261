# H21: a replica that missed a cold start can make the running cluster wait for a store

**Status:** open, untouched

**How it showed.** In the simulator, a waived store contradicted the disks, and the operator accepted them. One replica was then cut off but kept running, while the other five
restarted together and served. The store went down and the sixth replica came back. The cluster stopped serving, and waited for the store.
`accept-disks` has since been removed, so the test now has only the replica that is cut off reach a wrong store.

**Cause.** Revocations are counted in memory, and a process that hears a higher count gives up its clearance. The five had begun again from 0, and the sixth still had 1.

**Options, none built.** A revocation could name the cold start whose clearance it revokes, which every cleared process would then have to learn and pass on. That is the right fix.
Ignoring a count from a peer that has served since is simpler, but taking over its count could hide a real revocation with the same number.
Starting the count from the view's number fails because old disks can reach later views than the right ones.

**Test.** `known_bug_h21_a_replica_that_missed_a_cold_start_does_not_revoke_its_clearance`
