# T8: one bad sector in a watermark file keeps its replica down

**Status:** fixed

**Found by** an independent test of disk faults under load, by a model.

**How it showed.** One of the file's two slots could not be read. Every start exited, and with that on three machines payments stopped.

**Cause.** Both slots were read with one call.

**Fix.** Each is read by itself. An error counts only if the other slot is not intact. The next write goes to the bad one.

**Test.** `a_bad_sector_matters_only_if_the_other_slot_is_not_intact`

**Cost.** The watermark may be one write older, as after a torn write.
