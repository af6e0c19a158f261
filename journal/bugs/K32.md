# K32: clocks that are hours fast at a restart expire holds

**Status:** open if three machines reboot together; fixed for a restart, and for reboots in turn

**Found by** an independent test of the known limits on real processes, by a model.

**How it showed.** Six replicas restarted 23 hours fast, and a hold of 12 hours expired at once.

**Cause.** A process doubted only the steps that it saw, and a restart was the way to confirm one.

**Fix.** A new process compares its clock with its note and the uptime, and doubts the difference as a step. `mendlog accept-time` confirms it. Treating it as a leap was rejected: that stops a cold start, which two wrong clocks must not do. Noting the process's own clock was too: a second restart would have believed it.

At first `accept-time` did nothing if the bounds were under a minute apart, although holds were refused and the status asked for it. Seed 27 of
`smaller_clusters_keep_every_guarantee` found that: three slow clocks were corrected soon after an entry with the true time.

**Test.** `clocks_that_have_outrun_the_uptime_expire_no_hold_however_often_the_replicas_restart`.

**Cost, and what is left.** A restart no longer confirms a step. For a cluster of one, nothing shows it after a reboot.

## Across a reboot

**Two histories.** In one, every machine loses power for 23 hours. In the other, they all reboot at once, and a bad time source sets every clock 23 hours fast. The disks, the notes, the uptimes and
every message are the same. A hold of 12 hours must expire in the first and stay open in the second. So the replicas alone cannot be right in both.

| Option | Result |
|---|---|
| Doubt every gap across a reboot, as a step | It closes the bug. But every power cut of over a minute that leaves no two machines up then stops all holds, which are half of all payments, until an operator runs `accept-time`. That breaks the promise that a start within a day does not wait, to prevent an early expiry that loses no money. Not built |
| Doubt the gap if any peer that has not rebooted contradicts it | The last two peers could be the two wrong clocks that the guarantee allows |
| **Doubt a lead over three peers** | Built: see below |
| Compare with the stores' clocks | The only outside witness. An S3 store dates its answers, and a directory on the same machines shows nothing. It would also settle [E19](E19.md). Not built. Amazon's S3 is documented to refuse a signature that is over 15 minutes off, and a cold start now waits for every store, so there it could gain only those minutes. That was not run |

**Test.** `known_bug_k32_clocks_that_are_all_fast_after_a_reboot_expire_no_hold`.

## Reboots in turn

Patching the machines one at a time, under a bad time source, made the cluster believe it: each reboot wiped one doubt.
Now a machine that has rebooted compares its clock with its peers'. Any three include a right one, so a lead of over a minute on three of them is doubted like a step, unless two others share it.
It then reports the right time, and so contradicts the next machine to reboot. The earlier guess that this needs a message and a stored doubt was wrong: the peers' readings carry it.

Two machines that reboot together vouch for their clocks for a moment, which would confirm every other doubt. So a peer's process confirms a step only once it has been heard for 1.2 s.

Applying the rule to every process with no note of the uptime failed `a_payment_is_not_refused_for_its_date_while_the_clocks_disagree`, in which two right clocks start beside four slow ones and must confirm their correction.
So a machine with no note at all, such as a new member, is believed as before.

**Test.** `rebooting_in_turn_does_not_confirm_a_bad_time_source`.

**Cost.** If most clocks are slow and are corrected by rebooting in turn, holds wait for `mendlog accept-time`, as they do after a step.
