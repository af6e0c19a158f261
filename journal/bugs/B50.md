# B50: a start deletes a directory named `replay`, wherever `--data` points

**Status:** fixed

**How it showed.** A second `mendlog start` on a running replica's directory deleted its `replay` directory, and only then failed. A mistyped
`--data` would lose any directory of that name, with all that it held.

**Cause.** The fix of [E9](E9.md) cleared its scratch directory while the flags were being read, before the data directory was checked or locked.

**Fix.** It is cleared once the replica has opened. Only the files that a replay can write are deleted.

**Test.** `a_start_deletes_only_what_a_replay_left_in_its_own_directory`

**Cost.** If `replay` holds anything else, that replica recomputes nothing, and its warning says why.

**Review.** A real backup was killed during a replay. `verify` accepted its directory, and its restart removed what was left. A second `start` on the
running replica failed and deleted nothing. With `replay` a link to a directory that held a file named like a table, a start left that file alone.
