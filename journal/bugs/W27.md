# W27: an ASCII line that is appended to a UTF-16 deny list denies nobody

**Status:** fixed

**Found by** an independent test of the fixes, by a model.

**How it showed.** After `echo bank-17 >>deny-list` on a file with a UTF-16 byte order mark, the bank went on paying. The status warns, unless the file ended in a comment with no line end and an even number of bytes was added.

**Cause.** The mark makes `decode_leniently` read the appended bytes as UTF-16 too.

**Fix.** In a UTF-16 file, the runs of bytes between NULs are parsed too, and ASCII there is reported in the status. A second byte order mark at the start of a line is skipped.
Parsing the whole file without its NULs was the first idea. But the character U+4E0A contains a line feed's byte, so a comment could have denied a bank.

**Test.** `an_ascii_line_that_is_appended_to_a_utf_16_file_is_in_force` and `a_line_that_is_appended_in_another_encoding_is_in_force_or_reported`.

**Cost.** None.
