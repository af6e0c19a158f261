# C4: `import` pays a line that was cut short, and an unclosed quote swallows lines

**Status:** fixed

**How it showed.** A pipe broke in the last column of a line. That line was paid with an empty reference, and again from the whole
file. A stray quote made three payments into one, with exit code 0.

**Cause.** The CSV reader accepts a last line with no line ending, and a quote that is open at the end of the file.

**Fix.** Both are refused before anything is sent, in files of accounts too. So is a field that runs from one stray quote to
another on a later line.

**Test.** `a_file_that_is_cut_short_or_has_a_stray_quote_is_refused`,
`repeated_padded_quoted_linked_and_dated_lines_keep_the_ids_of_earlier_versions`

**Cost.** A whole file with no final line ending must be given one. That changes no ID.

**Review.** The change was read for siblings, and its scripts were run again. Nothing was found.
