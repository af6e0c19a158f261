# W27: an ASCII line that is appended to a UTF-16 deny list denies nobody

**Status:** open

**Found by** an independent test of the fixes, by a model.

**How it showed.** After `echo bank-17 >>deny-list` on a file with a UTF-16 byte order mark, the bank went on paying. The status warns, unless the file ended in a comment with no line end and an even number of bytes was added.

**Cause.** The mark makes `decode_leniently` read the appended bytes as UTF-16 too.

**Why it is open.** No fix has been tried, for lack of time. The raw bytes, without their NULs, could be parsed as well.

**Test.** `known_bug_w27_an_ascii_line_that_is_appended_to_a_utf_16_file_is_in_force`
