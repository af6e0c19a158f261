# A178: a note from before a rebuild makes a real disk look like a copy's

**Status:** fixed

**Found by** seed 725000000002470 of the simulator, by a model.

**How it showed.** The addresses changed once. Replica 0 was wiped and rebuilt at the new ones. Its files, but not its superblock, were then rolled back, and from its next start it claimed the old addresses.
Its peers denied those, and it had the longest log, so no view formed.

**Cause.** The fix of [A95](A95.md) corrects a note only if the superblock records a move with a higher sequence number. A rebuilt disk recorded none, and numbered its notes from 1 again.

**Fix.** The superblock now records a disk's first note too. The first note of a disk, or of a new environment, takes the time as its sequence number, so it is above any that the machine had before. A wrong clock at worst brings back the wait.

Tying a note to its directory's ID was rejected. It changes the note's bytes, and cannot tell which of the two is older, so an old superblock would overrule a true note.

**Test.** `a_rebuilt_last_holder_is_trusted_although_its_note_is_rolled_back`

**Cost.** None.
