# W183: old machines start without voters that they cannot call back

**Status:** fixed

**Found by** an independent test of the fixes, by a model.

**How it showed.** Two voters moved to new addresses while a third was down. The other three machines were then rolled back whole, with their old `--peers`. With no archive, those four served without 20 payments while the two were calling them. 0.4.0 does it too.

**Cause.** Only a process that has echoed our boot ID is believed, so a voter that cannot be called back is no witness, and its watermark is dropped. That leaves three old disks among four witnesses, which is [K110](K110.md). [W170](W170.md) heeds such a caller only if it claims a new seat.

**Fix.** A candidate keeps the commit point and the watermark of such a caller, and starts cold only from a log that includes them. The caller counts only if it has called lately ([W281](W281.md)), and only if no other process answers for its seat. One that hears no peer only announces itself for its first 2 s, so the start waits that long for its commit point. Otherwise six machines that boot together would still lose the payments.

The first idea was to wait if the caller's disk names a cold start that all the witnesses lack. It was dropped by reading, for three reasons. A deaf voter with an unfinished cold start would stop four right disks. A one-way cut needs no cold start in between. And a cluster whose members have never changed sends no claims. A commit point has none of these faults, since every right log includes it.

Treating the caller's watermark as any other was rejected too. That is noted and passed on, so one message from a copy would stop the real cluster until a recovery.

**What it does not cover.** A caller that is down when the candidate chooses, that does not reach the candidate, or that has not recorded the commit of its last entries, is no better than an absent voter. That is K110.

**Test.** `old_machines_wait_for_voters_that_they_cannot_call_back` and `old_machines_also_wait_for_such_voters_if_all_start_at_once`. `right_disks_start_without_voters_that_they_cannot_call_back` and `a_voter_that_keeps_restarting_and_cannot_be_called_back_holds_up_no_start` check that right disks need no operator.

**Cost.** A voter that has just started and cannot be called back delays a cold start by up to 3 s. A copy that can send to the real cluster, and has committed more, holds up a cold start in which the real holder of its seat is absent, until it is stopped. The status names it.
