# K17: an unmounted disk ends a wait

**Status:** fixed, with TLS

**Found by** an independent test of the known losses on real processes, by a model.

**How it showed.** Three old disks made a start wait. The last holder restarted without its disk, and the cluster served without 20 payments.

**Cause.** A holder's report was kept while it was down, but replaced when it came back empty.

**Fix.** Each machine keeps a [watermark](../watermarks.md) off its data disk, and no cold start chooses a log that lacks one. It counts even if the data disk is empty.

**Test.** `the_watermark_of_a_machine_with_an_empty_disk_counts_even_once_it_is_down`

**Cost.** See [the design](../watermarks.md#cost).

**What is left.** With `--insecure` and no `--founding-file`, an empty disk still ends the wait. Keeping its earlier report was not built: emptying a replica is also how an operator removes a copy's disk.
