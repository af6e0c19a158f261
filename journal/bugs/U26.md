# U26: an imported post does not get its hold's reference

**Status:** open

**Found by** an independent test of the clients and connectors, by a model.

**How it showed.** A `post` line with no reference was logged with none. Every client gives it the hold's.

**Cause.** The import never reads the hold.

**Fix.** Not yet tried. The derived ID must stay the same, and a rerun must match the logged post after the hold has closed, whichever release sent it.

**Test.** `known_bug_u26_an_imported_post_gets_its_holds_reference`

**Cost.** None.
