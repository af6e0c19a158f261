# B34: an interrupted restore hides the real log from the next plan

**Status:** fixed

**How it showed.** Found in review of [B10](B10.md). A restore with `--from-incarnation 0` was cut short just before it wrote its origin.
The next plan, without that flag, chose an abandoned recovery, and no longer warned of the real cluster's entries.

**Cause.** A `superseded` object was taken to mean that a restore had given up the incarnation's entries.

**Fix.** It means that only once the archive lists that restore, or one as new.

**Test.** `a_restore_that_was_cut_short_as_it_published_hides_no_other_log_from_the_next`

**Cost.** None.

**Review.** Held when a restore of the previous release was cut short before its origin, and finished by this one.
