# W190: an imported post of another sender's old hold gets no reference

**Status:** fixed

**Found by** an independent test of the fixes, by a model.

**How it showed.** [U26](U26.md) remained for another sender's open hold from before the ID window. The post got no reference and no note, although the archive was up.

**Cause.** The import looked only in the window, and among the caller's own old holds.

**Fix.** It then searches the archive for the holds that are still unfound. If that fails or takes over five seconds, the post goes without, and the command says so.

**Test.** `an_imported_post_gets_the_reference_of_another_senders_old_hold`

**Cost.** Up to five seconds for each 2,000 lines that close an old or unknown hold.
