# S722: one silent bank stopped all the operator's resends

**Status:** fixed

**Found by** an independent test of the steps after a restore, by a model, on the real programs.

**How it showed.** The operator's `resends.csv` funded one bank and debited another, which never marked itself. The import sent nothing, and told the operator to cancel and mark, which it had done. Under the two-person rule neither of the page's imports ran, and the page did not say so. No money was wrong.

**Cause.** A transfer that waits stops its whole request, and `import` puts up to 2,000 lines in one.

**First attempt.** Only the steps were changed, to one file for each debited bank. A review did not count that as a fix.

**Fix.** With `--incarnation`, `import` halves a fenced request until it has found the chain that waits. It holds that back, with the later debits of its bank, and sends the rest (`held_back.rs`).
A refusal is final, so it also holds back a later line that closes a held-back hold, or that touches the same account or net debit cap and does not fit in what is there now, beside what the held-back lines need. All of those are reported as undecided.

| Rejected | Why |
|---|---|
| Read the bank from the error's text | It would break with any change of wording, and names only the first |
| Read the marks, and work out what waits | It would be a second copy of the fence's rule, with its dates and leads |
| Hold back every later debit of an account that a waiting line pays into | One small fee from the silent bank would stop all the funding from the operator's account |

**Test.** `a_silent_bank_stops_only_its_own_lines_of_a_file_and_those_that_need_them`. It replaces a test that asserted the bug. `a_line_that_needs_room_under_a_cap_from_a_silent_banks_line_is_held_back_too` has a cap.

**Cost.** About 22 more calls for each silent bank, and two reads for each request once a line waits. Each post that waits is found by itself. The operator must still lift the two-person rule to import, as at any other time.
