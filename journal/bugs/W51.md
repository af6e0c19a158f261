# W51: a store that returns after epochs have been archived never halts the cluster

**Status:** fixed

**Found by** an independent test of the checks of stores and of plans, by a model.

**How it showed.** Old disks started with a waiver for the store that had 20 more payments, or with its backup in its place. Two epochs later the store came back, and nothing halted.

**Cause.** A store with a recorded name and ID was taken to have been read back, so only its newest objects were listed. A backup has both. A check also lasted until the next cold start, whatever was mounted meanwhile.

**Fix.** Every store is listed from its own last epoch marker, which deleted `is_read_back`. A store that is seen to lose markers or uploads is compared again before it gets more. The first version missed a fork if a repair had refilled the store first, since the other log then no longer seemed to end. So objects that overlap are compared too.

An older test claimed to cover this with three epochs, but its cluster's epochs were too long for any to end. The new one asserts that they do.

**Test.** `a_store_for_which_a_backup_stood_in_halts_the_cluster_when_it_is_mounted_again`

**Cost.** One more listing and one more read in each comparison.
