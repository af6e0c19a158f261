# U35: a refused line is paid once it is given a reference

**Status:** fixed

**Found by** an independent test of the clients and gateways, by a model.

**How it showed.** A line with no reference was refused, and paid from another file. The first file was run again with the reference filled in, and the line was paid again.

**Cause.** [U17](U17.md)'s fix logged no record for an empty reference, since a spreadsheet does not rewrite one. The manual makes no such exception.

**Fix.** Every refused line without an `id` gets a record.

**Test.** `an_added_reference_does_not_revive_a_refused_line`

**Cost.** One more entry for each refused line that has no reference.
