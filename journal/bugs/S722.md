# S722: one silent bank stopped all the operator's resends

**Status:** fixed

**Found by** an independent test of the steps after a restore, by a model, on the real programs.

**How it showed.** The operator's `resends.csv` funded one bank and debited another, which never marked itself. The import sent nothing, and told the operator to cancel and mark, which it had done. Under the two-person rule neither of the page's imports ran, and the page did not say so. No money was wrong.

**Cause.** A transfer that waits stops its whole request, and `import` puts up to 2,000 lines in one.

**Fix.** The steps were changed, and `import` was not: a file that mixes banks still waits for all of them. The operator makes one file for each debited bank, and the error says so. A bank may pass over a transfer that waits, unless a later one depends on it. The page says to lift the two-person rule first.
`import` could have skipped the lines that wait. But a later line may spend what a skipped one pays in, and its refusal would be final.

**Test.** `a_silent_bank_stops_only_the_file_of_its_own_debits`

**Cost.** One file and one command for each debited bank. The two-person rule is off while the operator imports.
