# A66: a cluster that an older release restored can be stopped by its own restore

**Status:** fixed

**How it showed.** Found in review of [A40](A40.md) and [B64](B64.md). About one in 500,000 of the older release's incarnation numbers seems to say that its
restore had no archive. After an upgrade, such a cluster took itself for the one that it had replaced, and stopped.

**Cause.** The lineage passed over that incarnation, on the word of an 18-bit checksum.

**Fix.** Before it stops, a replica looks whether the store names its own incarnation, or the first that it passed over, as having replaced a cluster. If so, that one
was published, and is the lineage.

**Test.** `a_restore_whose_number_only_seems_to_have_flags_does_not_stop_its_own_cluster`

**Cost.** None.

**Review.** Read, and its planted bug is caught, also since [A118](A118.md) made such numbers twice as likely. Nothing found.
