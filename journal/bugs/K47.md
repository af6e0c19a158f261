# K47: a deny list in another encoding denies nobody

**Status:** fixed

**Found by** a review of the known limits, by a model.

**How it showed.** One accented letter in a comment, saved as Windows-1252, kept a new line from taking effect, and the bank went on paying.

**Cause.** A file that was not valid text was passed over whole, although a file with one bad line was not.

**Fix.** Both are treated alike: the lines that parse are added, none is removed, and the status names the flaw. No encoding is guessed, since entries are ASCII.

**Test.** `a_file_in_an_unmarked_encoding_is_named_in_the_status_and_lets_no_denied_bank_in`

**Cost.** None.
