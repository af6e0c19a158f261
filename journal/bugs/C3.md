# C3: `import` pays one of two identical lines twice, and never runs some new lines

**Status:** fixed

**How it showed.** Of two identical lines, the first was refused and the second paid. Once the first was corrected, the second was
reported as refused, and correcting it paid it again. A line that differed only in `created_at` was reported as accepted and never
paid. A chain that was added above another with the same fee line was refused for good.

**Cause.** A derived ID depends on how many earlier lines say the same, and leaves out the line's date and chain. So an edit can
give one line the ID and the outcome of another.

**Fix.** The derivation cannot change, or imported files would be paid again. Refusing identical lines would have made users edit
lines that were paid. Instead, `import` looks up the whole file before it sends anything
(`crates/cli/src/commands/import/earlier.rs`). It exits with 2, and says what to do, if a line ran under another date, if the
lines of a chain did not fare alike or were linked differently, or if identical lines had mixed outcomes and the file now has fewer of them.

**Test.** `a_line_never_takes_the_outcome_of_an_identical_line_that_was_changed`,
`a_new_line_that_would_take_the_id_of_an_old_one_stops_the_import`,
`a_file_that_an_earlier_release_began_is_finished_and_not_paid_again`, `whatever_is_edited_an_import_reports_exactly_what_has_been_paid`

**Cost.** Each line is looked up twice on a first run, and up to three times on a later one. That includes the search of the
archive for undated lines. Those three kinds of edit are refused.

**Review.** Random edits and reruns, checked against the ledger, found that a chain added above identical single lines took their IDs: its lines
were paid unlinked, and reported as conflicts. That edit is now refused too, and 4,800 random runs then held.
