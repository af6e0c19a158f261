# T12: nothing checks or mends the notes

**Status:** fixed

**Found by** an independent test of faults on real processes, by a model.

**How it showed.** Both copies of `homes` rotted on three running replicas. `scrub` and `verify` exited with 0, and after a cold move nothing served.

**Cause.** A note was read only at a start, and written only when it changed.

**Fix.** Each scrub compares both copies with what the process last read or wrote, and mends them. `archive-urls` and `watermark-path` are checked every ten seconds.
`verify` reports a note whose copies are both bad as damage. It names a single bad copy too, but exits with 0, since a crash can tear one. See also [Z4](Z4.md) and [S70](S70.md).

**Test.** `both_kinds_of_scrub_mend_notes_even_if_neither_copy_is_intact`, `verify_finds_a_note_with_no_intact_copy_and_does_not_take_a_torn_one_for_damage`

**Cost.** Each note is also kept in memory.
