# K32: clocks that are hours fast at a restart expire holds

**Status:** open across a reboot; fixed for a restart

**Found by** an independent test of the known limits on real processes, by a model.

**How it showed.** Six replicas restarted 23 hours fast, and a hold of 12 hours expired at once.

**Cause.** A process doubted only the steps that it saw, and a restart was the way to confirm one.

**Fix.** A new process compares its clock with its note and the uptime, and doubts the difference as a step. `mendlog accept-time` confirms it. Treating it as a leap was rejected: that stops a cold start, which two wrong clocks must not do. Noting the process's own clock was too: a second restart would have believed it.

At first `accept-time` did nothing if the bounds were under a minute apart, although holds were refused and the status asked for it. Seed 27 of
`smaller_clusters_keep_every_guarantee` found that: three slow clocks were corrected soon after an entry with the true time.

**Test.** `clocks_that_have_outrun_the_uptime_expire_no_hold_however_often_the_replicas_restart`.

**Cost, and what is left.** A restart no longer confirms a step. After a reboot, and for a cluster of one, nothing shows it.

## Across a reboot

**Two histories.** In one, every machine loses power for 23 hours. In the other, they all reboot at once, and a bad time source sets every clock 23 hours fast. The disks, the notes, the uptimes and
every message are the same. A hold of 12 hours must expire in the first and stay open in the second. So the replicas alone cannot be right in both.

| Option | Result |
|---|---|
| Doubt every gap across a reboot, as a step | It closes the bug. But every power cut of over a minute that leaves no two machines up then stops all holds, which are half of all payments, until an operator runs `accept-time`. That breaks the promise that a start within a day does not wait, to prevent an early expiry that loses no money. Not built |
| Doubt the gap only if a peer that has not rebooted contradicts it | It covers a rolling reboot. But the last two peers could be the two wrong clocks that the guarantee allows, and once they reboot nobody contradicts anything. It needs a message and a doubt that outlives the process. Not built |
| Compare with the stores' clocks | This is the only outside witness. An S3 store dates its answers, and a directory on the same machines shows nothing. It would also settle [E19](E19.md). It is the fix that is left to try |

**Test.** `known_bug_k32_clocks_that_are_all_fast_after_a_reboot_expire_no_hold`.
