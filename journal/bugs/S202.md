# S202: a duplicate that is not final stays unknown for ever

**Status:** fixed

**Found by** an independent test of the fix of [S61](S61.md) on real processes, by a model, before any release had it.

**How it showed.** With no room for undated IDs, such a duplicate had an unknown outcome, for which the client blamed the archive. `resolve` never ended, even once there was room.

**Cause.** `UNKNOWN` tells a client to send the same request again, and only a new one can spend the name.

**Fix.** See [what the first version got wrong](../final-duplicates.md#what-the-first-version-got-wrong).

**Test.** `a_refusal_that_a_command_reports_has_been_made_final`
