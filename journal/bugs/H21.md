# H21: a replica that missed a cold start can make the running cluster wait for a store

**Status:** fixed

**Found by** a test in the simulator, by a model.

**How it showed.** One replica was cut off, and revoked its clearance for a store that contradicted the log. The other five restarted together and served. The store went down and the sixth came back. The cluster stopped, and waited for the store.

**Cause.** Revocations are counted in memory, and a process that heard a higher count gave up its clearance. The five had begun again from 0, and the sixth still had 1.

**Fix.** A revocation names the cold start whose clearance it ends. A process whose clearance descends from another takes over the count, and goes on. That could hide a real revocation with the same count, so its finder raises the count when it hears a peer that still has the revoked clearance. Starting the count from the view's number was rejected, because old disks can reach later views than the right ones.

**Test.** `a_replica_that_missed_a_cold_start_does_not_revoke_its_clearance`, `a_late_revocation_ends_nothing_and_hides_no_other_with_its_count`

**Cost.** A new message, `NamedClearance`, in wire version 13. A revocation from the previous release has no name, and always counts.
