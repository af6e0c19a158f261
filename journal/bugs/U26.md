# U26: an imported post does not get its hold's reference

**Status:** fixed

**Found by** an independent test of the clients and connectors, by a model.

**How it showed.** A `post` line with no reference was logged with none. Every client gives it the hold's.

**Cause.** The import never read the hold.

**Fix.** It looks the hold up just before it sends the line, after the ID is derived. A line that has been logged is compared under the reference that it had, so a rerun matches it whichever release sent it.

**Test.** `an_imported_post_gets_its_holds_reference`, `a_rerun_finishes_a_file_whose_first_post_was_logged_without_its_holds_reference`

**Cost.** A look-up for each request with such lines. If it fails for five seconds they go with no reference, and the import says so. So does, with no note, the post of a hold from before the ID window whose ID the importer has used too. The command of 0.4.0 calls such a line a conflict on a rerun.
