# The promises, with members

A model that wrote none of the product checked [the promises](../../testing/black-box/PROMISES.md) from outside, after the changes since f5e54979. It added rows P183 to P197, and gave the lab standbys and replacements.
Every run used a release build of **f462e585** without LTO, so **none was of the final code.** The runs shared 32 cores with other work, at a lower priority and load averages of 18 to 290. Data was in memory.

**No run showed a lost payment, a second payment or a wrong balance. But no run passed whole.**

## Every run

All labs had `TLS=1 ARCHIVE=1 RATE=5000`. Both upgrades were from the real bd276b04, with `FAULTS=1 TLS=1 ARCHIVE=1 RATE=10000 DURATION=110`.

| Run | Entries | Result |
|---|---|---|
| The audit's eleven scenarios, seed 748188286 | | **Failed `api`,** on a reference's length. The other ten passed |
| Lab, seed 13643, 150 s, sites 20 ms apart: 49 faults, with a restore | 907,980 | **Failed *rules*** 242 times, on a bank's control, **and *history*** 54 times |
| Lab with two standbys, seed 14283 | | **Stopped** before any load. The new script asked for a receipt from before receipts began |
| Lab with two standbys, seed 23827, 130 s | 906,866 | **Failed.** The new script gave a standby the wrong certificate, so two machines stayed down. That broke *convergent*, *receipts* and *verified*. *rules* broke 510 times, as above |
| The same with the script mended: seven members replaced, with kills and power cuts | 839,181 | **Failed *history*** 59 times. All else held |
| Lab with two standbys, seed 13283, 220 s, sites 20 ms apart: 60 faults of machines, links and stores, and seven members replaced | 1,380,153 | **Failed *history*** 23 times. All else held. The longest unexcused pause in writes was 1.2 s |
| Upgrade | | **Failed:** the load ended before the restarts did, at a load average that reached 200, so its record was not checked. `bench` found no wrong outcome, and could not learn 1,852 |
| Upgrade again | 1,365,329 | **Failed *pauses*,** with 590 ms against 300, **and *durable*** twice, on a look-up that the old release lacks |

## What they found

**The audit and the contract limit a reference to 35 bytes,** and level 4 took 35 characters. The audit's 18 letters in 36 bytes were accepted. da7b32a6 changes this, and was not run here.

**A bank's own control has no certificate's serial number.** That is as documented, but the checker demanded one of every control, so it failed with TLS. It now demands one of the operator's controls. P197 states the exception to P80.

**While releases are mixed, a payment's look-up by its hold depends on the replica.** Twice `GetReturnable` got `NOT_FOUND` from a replica that ran bd276b04. Both posts were in the log, and no call had asked for a post's own position.
The manual now says so. The checker excuses that answer only for a hold's position, and only if the replica's status just before or after lacks level 4. No upgrade was run with that change.

The model that made the check wrote both changes to the checker, so another must review them.

**Replicas with no fault of their own still turn callers away,** as in [the last check](2027-01-08-promises-after-the-speed-work.md). Of the 136 refusals that broke *history*, 135 said that the replica had fallen behind, and one that the cluster was overloaded.
These are missed limits, and not wrong answers. The longest unexcused pause in one replica's reads was 4.2 s. Load is the likely cause, but nothing proves it. In the last lab, 22 of 23 came from the two standbys,
during or just after faults of voters' disks and links. A standby is fed by one backup, so that backup's fault may be a cause too.

## The changed tests

The diffs of tests and oracles from f5e54979 to e5aac318 were read, and not run. No limit, timeout or pinned seed was relaxed, no test was newly ignored, and no golden line was changed.

| Change | Judgment |
|---|---|
| Restores and recoveries pass `--gone` | As strict. The Rust tests first demand the refusal, except in one step of a set-up. The black-box scripts only add the flag |
| Two unit tests of refused connections, and two planted bugs, are deleted | Their rule is gone, and new tests demand the stricter one |
| The stale listing's test no longer demands the later parent of a plan that stops at a hole | It demands that such a plan lists and fences that cluster, and accounts for every block |
| The oracles of sites and slips; the expected failures D28, H54 and H57 | Stricter |
| Three outcomes of approvals, and two of firm holds, are exempt from two demands that all outcomes are reached | Only new outcomes. The exemption in `against_model.rs` had not been listed |
| Three random seeds in 13 now also make firm payments | Not listed. It changes the workload of those among the fixed seeds, but not of the two that are pinned for A176 and A177 |
| With spare machines, the nemesis empties a disk only if a cold start's quorum remains | Runs without spares keep their bound |

No random run of the simulator turns the statement index on, and no run here did.

## Not checked

- The final code, runs of ten minutes, rates over 10,000 a second, and any run on cores of its own. So none of the times for replacing members is confirmed.
- A restore or an upgrade together with a change of members. The lab cannot make those.
- That a retired member's vote is ignored. Clients see only that it is not seated and does not lead. `tamper` has no falsified roster, though the check of rosters has a unit test.
- `export`, the restricted holders, the two-person rule, the client libraries, the scripts in `checks/`, and whether the remade planted bugs are still caught.
