# C9: `resubmit`, `--id` and `import` report a paid payment as refused

**Status:** fixed

**How it showed.** An undated payment was paid, and refused when a program sent it again after the window. `pay --id` then advised
a new ID. A paid line that was chained to an older one was also called refused.

**Cause.** Any outcome in the window but `TooOld` skipped the search of the archive. A conflict was built from the archived owners
alone.

**Fix.** Only an acceptance skips the search, and a conflict is built from all owners. A refusal is never reported for an ID under
which a different transfer was accepted.

**Test.** `a_refusal_in_the_window_does_not_hide_a_payment_before_it`

**Cost.** Repeating a refused, undated transfer searches the archive again.

**Review.** The change was read for siblings, and its scripts were run again. Nothing was found.
