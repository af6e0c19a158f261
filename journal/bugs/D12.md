# D12: one bank could block rolling restarts for a day

**Status:** fixed

**How it showed.** Found in review of D4. A bank that used half its share of the ID window gave every replica a warning, and
`mendlog status --wait` fails on any warning. The remedy, more memory, takes a rolling restart. A log whose time is ahead of the clocks did
the same, for as long as it was ahead.

**Cause.** One list held both what makes a restart unsafe and what is true of the ledger as a whole.

**Fix.** The second kind are now `notices`. `mendlog status` prints them, and `--wait` ignores them.

**Test.** `a_bank_that_fills_the_id_window_is_refused_until_it_moves_and_other_banks_are_not`,
`the_status_says_that_the_logs_time_is_ahead_of_the_clocks`

**Cost.** `GetStatus` has a new field, `notices`.
