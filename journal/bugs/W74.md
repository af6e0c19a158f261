# W74: fast clocks are believed at a restart before the first time note

**Status:** open

**Found by** an independent test of the fixes, by a model.

**How it showed.** Six replicas restarted 23 hours fast after ten seconds of payments, and the log took that time.

**Cause.** With no open hold, the first note is written after ten minutes.

**Fix.** None has been tried. A replica could write one as soon as it serves.

**Test.** `known_bug_w74_fast_clocks_are_doubted_before_the_first_time_note`
