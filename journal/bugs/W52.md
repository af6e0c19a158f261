# W52: a voter with an empty disk takes a copy's log from standbys

**Status:** fixed

**Found by** an independent test of the fixes for old and copied disks, by a model.

**How it showed.** As in [K11](K11.md), a rehearsal seated four standbys, which were left running. One real voter had a replaced disk. It filled itself from them, and the other five then believed it, one at a time. All ten served the rehearsal's payment.

**Cause.** K11's rule needs a disk that lacks the copy's cold start, and an empty disk denies nothing. The standbys stopped only if all six seats denied them.

**Fix.** The [watermark](../watermarks.md) now holds the roster. An empty voter takes a later one only from a member that it remembers in a seat. Refusing all strangers was rejected: a founder whose colleagues have all been replaced could then never get a new disk. The standbys also stop once four old seats deny them, if one denier still has a seat in their roster. Three would have been too few, since two retired machines that boot again, and one voter that slept, would stop a real cluster.

**What is left.** Without TLS, or on a new machine, an empty voter has nothing by which to tell those standbys from real successors.

**Test.** `an_empty_voter_takes_nothing_from_standbys_that_a_rehearsal_seated`

**Cost.** A voter that slept while all its colleagues were replaced, and was then emptied, needs its watermark file deleted.
