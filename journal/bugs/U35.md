# U35: a refused line is paid once it is given a reference

**Status:** fixed

**Found by** an independent test of the clients and gateways, by a model.

**How it showed.** A line with no reference was refused, and paid from another file. The first file was run again with the reference filled in, and the line was paid again.

**Cause.** [U17](U17.md)'s fix logged no record for an empty reference, since a spreadsheet does not rewrite one. The manual makes no such exception.

**Fix.** Every refused line without an `id` gets a record.

**Test.** `an_added_reference_does_not_revive_a_refused_line`

**Cost.** One more entry for each refused line that has no reference.

# U35 (0.6.0): a cursor beyond the log was not always refused

**Status:** fixed

An independent test of 0.6.0 found it. `GetLogPage` after position 2^64 - 1 gave an empty page. So did any cursor at or beyond its `last_position` or its `until`, and `SearchLog` never checked its cursor.

A feed learned where the log ended from its first page, and these read none. They now make one read to find out, and a search checks every page.

Test: `a_cursor_beyond_the_log_is_refused_whatever_else_the_request_has`.
