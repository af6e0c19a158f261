# Moving to level 7

**Which plans raise the level.** In 0.6.0 every plan raised a ledger to the newest level, and so left it closed. That was harmless while there was nothing newer than the level in use.
With level 7, the first recovery after an upgrade would have closed the ledger and made all 900 banks reconcile, although it lost nothing. It would also have ended the chance to roll back.

| Option | Result |
|---|---|
| No plan raises a ledger that this release serves | A lossy restore would be opened at level 6, where a bank can pay twice. The wait applies only to a ledger that is opened at level 7 |
| Every plan raises it, but a proven one opens it | Level 7's limits could then stop a bank with no warning, and the raise could not be undone |
| **Only a proven recovery keeps the level, from level 6 on** | Chosen. Below level 6 a plan still raises, as in 0.6.0, since it binds machines and anchors that level 5 does not have |

A recovery is proven if a cold start could have chosen the same log. Entries that an earlier restore gave up do not count against that ([S695](bugs/S695.md)).

**The oldest level that is served stays 5,** since a cluster of 0.6.0 need not have been raised. A cluster of 0.5.0 must go through 0.6.0, because [wire version 15](checkpoints-that-differ.md) ended version 13. The simulator's older release now offers level 5 or 6, by the seed, and its operator asks for the next level and the newest in turn.

**Sparing the banks after a restore that loses nothing.** Such a restore still leaves the ledger closed, which makes the banks' old transfers wait. So the command prints one `limits set` that marks them all.
The first idea was to mark every bank that had reconciled with the parent incarnation. That is wrong if the parent was a proven recovery, which no bank reconciles with. So the plan follows the stored plans back to the last one that
left the ledger closed. If one of them is lost, it stops there, and marks fewer banks.

## The upgrade from the real 0.6.0

`upgrade.sh` had one whole run, with `CUTS=1 TLS=1 ARCHIVE=1 RATE=1000 DURATION=260`, a debug build from before most of level 7's rules, and two cores for seven replicas and the load.
The cluster rolled forward, back and forward again, was raised, and lost all power five times. Each time it served with no step but a start, and the longest pause was 5 s. 0.6.0 then refused the directory, and changed nothing.

**The run failed.** 17 of the checker's 18 verdicts held, and *convergent* did not. After the load, the checker looks up old transfers at every replica at once. Five of those calls got `UNAVAILABLE` after 4 s, since "the read of the archive has not finished".
No answer was wrong. Too few cores may be the cause, but that has not been shown. The next step is the same run on more cores, and with 0.6.0 alone as a control.
`mendlog bench` failed too. It had no wrong answer, but most of its 900 TLS clients' requests timed out, and it could not learn 486 outcomes. Its longest pause began 20 s into the run, when every replica still ran 0.6.0.

Two earlier attempts ended early. In one, 0.6.0 refused the set-up's limit for a bank with no account, which 0.5.0 had allowed. The other was stopped, because its 170 s of load would not have covered three rounds.
