# W269: a new cluster waits for good beside two disks with unreadable sectors

**Status:** fixed

**Found by** a run of fresh seeds, by a model.

**How it showed.** In seed 1000000007000578 of five replicas, nothing had been committed. Two replicas waited to read their own disks, and a third counted as empty, so no view formed.

**Cause.** The product. Only two disks were faulty, and both were empty. On the third, a power cut had destroyed the first write of the note of a wait, and left its sector unreadable.
A replica whose note of a wait is unreadable starts only beside enough sound peers that one of them would know of the wait. With five replicas that takes three, and there were two.
The empty replica with an unreadable superblock was waiting for three sound peers too. No command could end either wait. Nothing was lost.

**Fix.** A note's second copy is created only once its first is flushed. If that file does not exist, the wait was never fully noted, just as if the power had failed a moment sooner. The replica then gives
the sector the usual ten seconds, and starts. If both copies exist and are unreadable, it waits as before. With that change the seed passes.

**Test.** `a_wait_that_was_never_fully_noted_does_not_keep_a_replica_from_starting`, `a_torn_first_write_of_the_wait_note_holds_up_no_start`

**Cost.** A disk that loses the second copy's file and cannot read the first now forgets the wait, as one that loses both files always did.
