# W183: old machines start without voters that they cannot call back

**Status:** open

**Found by** an independent test of the fixes, by a model.

**How it showed.** Two voters moved to new addresses while a third was down. The other three machines were then rolled back whole, with their old `--peers`. With no archive, those four served without 20 payments while the two were calling them. 0.4.0 does it too.

**Cause.** Only a process that has echoed our boot ID is believed, so a voter that cannot be called back is no witness, and its watermark is dropped. That leaves three old disks among four witnesses, which is [K110](K110.md). [W170](W170.md) heeds such a caller only if it claims a new seat.

**Fix.** None was built. Such a caller could hold up a cold start if its disk names a cold start that all the witnesses lack. The danger is that a deaf voter with an unfinished cold start would then stop four right disks, and there was no time to search for that with seeds.

**Test.** `known_bug_w183_old_machines_wait_for_voters_that_they_cannot_call_back`
