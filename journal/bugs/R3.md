# R3: a retired founder stops serving, and cannot be removed

**Status:** fixed

**Found by** an independent test of members, by a model.

**How it showed.** After two replacements in turn, the first leaver answered no read, and ran on after `member remove`.

**Cause.** A founder's address was only in `--peers`, and the list that the commands print has only the seated members.

**Fix.** `member replace` logs a founder's address before it retires. For one that retired earlier, run the same command again while the primary's `--peers` has it.

**Test.** `a_retired_founder_is_reached_by_a_member_whose_settings_leave_it_out`

**Cost.** One entry for each founder that is replaced.
