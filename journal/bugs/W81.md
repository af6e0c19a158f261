# W81: a zeroed `watermark-path` stops every plan

**Status:** fixed

**Found by** an independent test of the fixes for stores, by a model.

**How it showed.** With that file zeroed on one disk, `recover` and `restore --salvage` failed, and named no disk.

**Cause.** [W44](W44.md)'s fix took any error but a missing file for a watermark that could not be read.

**Fix.** A note that holds no path says nothing, like a damaged `archive-urls`. The other disks' notes still count.

**Test.** `a_plan_hears_of_watermarks_before_any_start_on_the_old_disks`

**Cost.** None.
