# B14: a salvage fills a hole, and then drops the archived log after it

**Status:** fixed

**How it showed.** The store had lost one early object, and the only disk had stopped at position 102. The plan kept 102 of
402 entries.

**Cause.** The plan never went back to the archive after the salvage.

**Fix.** It alternates between the disks and the archive until neither adds anything. Holes are filled with committed blocks
first, so that a deposed primary's tail cannot hide the archive's.

**Test.** `a_restore_goes_back_to_the_archive_once_a_disk_has_filled_a_hole`,
`a_deposed_primarys_entry_does_not_hide_the_archive_beyond_a_hole`

**Cost.** None.

**Review.** The code was read, and the scripts were run again. Nothing was found.
