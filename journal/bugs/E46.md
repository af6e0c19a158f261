# E46: `recover` and salvage dropped a committed payment that was intact in an overflow area

**Status:** fixed

**How it showed.** In the review of [E5](E5.md). A payment was committed on three logs and two overflow areas, and the three disks were then lost. Both tools said
that they had no proof, and left the payment out, without listing it as dropped.

**Cause.** The offline tools read only the log's files.

**Fix.** On a disk that is vouching or empty, a survey sees the overflow area's blocks wherever the log has no intact one. `recover` copies those that it keeps
to the log, and a salvage reads them by hash.

**Test.** `a_recovery_keeps_what_is_only_in_an_overflow_area`, `a_salvage_keeps_what_is_only_in_an_overflow_area`

**Cost.** None.

**Review.** Tried an abandoned block in the log at the same place, with and without a superblock. Both tools then lost the payment: see [A96](A96.md).
