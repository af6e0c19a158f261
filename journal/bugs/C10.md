# C10: exit codes 1 and 3 say that nothing moved, after it did

**Status:** fixed

**How it showed.** `pay` with its output on a full disk paid, exited with 1, and never showed its ID. `import` exited with 3 after
it had paid its other lines.

**Cause.** A failure to print was an ordinary error, and a partial import had no code of its own.

**Fix.** Every command that writes puts its result on standard error if it cannot print it, and exits with 5. An import exits with
7 if it accepted some transfers and refused others, and with 5 if any error stops it after it has accepted a line.

**Test.** `a_write_whose_result_cannot_be_printed_does_not_say_that_nothing_ran`,
`malformed_lines_stop_everything_and_refused_lines_only_themselves`

**Cost.** Scripts must know exit code 7.

**Review.** The change was read for siblings, and its scripts were run again. Nothing was found.
