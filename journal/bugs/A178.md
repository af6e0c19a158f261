# A178: a note from before a rebuild makes a real disk look like a copy's

**Status:** open, untouched

**How it showed.** Seed 725000000002470, with six replicas, failed with "none of {0, 2, 3, 4} would answer". The addresses changed once. Replica 0 was wiped and rebuilt at the new ones.
Its files, but not its superblock, were then rolled back, and from its next start it claimed the old addresses. Its peers denied those, and it had the longest log, so no view formed.

**Cause.** A gap in the fix of [A95](A95.md), which corrects a note only if the superblock records a move with a higher sequence number. A rebuilt disk has made no move, so it records none
until it restarts, and its notes are numbered from 1 again. In the seed, the lost disk had written six notes and the rebuilt one five. That is read from the trace and the code: the superblock was not examined.

It is not [A149](A149.md), since the peers rightly knew the replica at the new addresses. It stalls as [A56](A56.md) does, but by a way that that page does not list, and nobody has shown that its proof applies.

**Fix.** None was tried. It was found after the code was frozen. A note could be tied to one life of its disk, so that one from before a rebuild counts as damaged. That must not let a copy's disk pass for a real one.

**Test.** `known_bug_a178_a_rebuilt_last_holder_is_trusted_although_its_note_is_rolled_back`, which is A95's test with a rebuild added. The seed is no longer kept, since the simulated operator ends such a wait.
`rule_17_deleting_a_note_from_before_a_rebuild_ends_the_wait` shows that the status's advice works in the first case, and that the payment is kept. Random runs do not avoid this bug.

**Cost.** None.
