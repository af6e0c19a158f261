# S341, S322: a file with no IDs was loaded twice

**Status:** fixed

A run took loaded transfers that its files lacked for an earlier file's, if they were no later than its first line. A line with no ID gets one from its contents and its time. So opening balances were loaded again
after a change of `--created-at`, of every amount, or of the last loaded line's reference. So was a file that was named twice.

A run now compares its files with every loaded transfer, apart from those before the `--after` that a complete run printed. Identical lines with no ID in two files are refused.

Test: `a_bad_line_is_named_and_the_load_goes_on_once_it_is_corrected`.
