# S820: the simulator counts a standby among the disks that can rule out an acknowledgment

**Status:** fixed

**Found by** a fresh seed, 1421706374000001 with six replicas, on cdfe9ec9. It broke `Live`: after a change of members and a restart of all, no view formed, since "block 77 may have been acknowledged". Later commits give that seed another history.

**Cause.** A mistake in the checker. The cluster was right to wait. Of its six voters, one was empty, and two had written block 77 and lost it. The three others never had it, and it takes four to show that a block was not acknowledged.
For all that the disks show, the two holders, the empty voter and one old disk had acknowledged it.

Before it demands service, the simulator puts such a block back, unless four sound disks never had it. It counted every member that had not been removed, and so a retired standby was the fourth. By rule 20, a standby counts for nothing.

**Fix.** Only members that have a seat, and that nobody has asked to replace, count there. That was already so where the simulator picks the witnesses of a cold start. Runs without standbys are as they were.

**Test.** The seed fails on cdfe9ec9, and passes there with this change alone. `rule_20_a_standby_cannot_show_that_a_damaged_entry_was_never_acknowledged` shows that the cluster waits in that state, serves once the entry is put back, and does not wait if a fourth voter is sound.

**Cost.** None. Only the simulator changed.
