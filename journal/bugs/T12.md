# T12: nothing checks or mends the notes

**Status:** open for `verify`, and fixed for scrubs

**Found by** an independent test of faults on real processes, by a model.

**How it showed.** Both copies of `homes` rotted on three running replicas. `scrub` and `verify` exited with 0, and after a cold move nothing served.

**Cause.** A note was read only at a start, and written only when it changed.

**Fix.** Each scrub now compares both copies with what the process last read or wrote, and mends them. `archive-urls` and `watermark-path` are checked every ten seconds.
`verify` still does not read the notes. That was not tried: it must not take a write that a crash has torn for damage.

**Test.** `both_kinds_of_scrub_mend_notes_even_if_neither_copy_is_intact`, `known_bug_t12_verify_finds_a_note_with_no_intact_copy`

**Cost.** Each note is also kept in memory.
