# Results

Dated measurements, each with its commits and machines. A page describes the code as it was then, in the names used then
([journal/names.md](../names.md) translates them). [docs/performance.md](../../docs/performance.md)
summarizes the latest. The reviewers on these pages were models.

| Date | Page | Covers |
|---|---|---|
| 2027-01-10 | [Seeds after the work on slack](2027-01-10-seeds-after-the-slack-work.md) | 3,600 fresh seeds, one bug in a restore's fence, and the newest planted bugs |
| 2027-01-10 | [Separate machines, after the work on slack](2027-01-10-separate-machines-after-the-slack-work.md) | A site down, a silent loss and a crowded backup beside 0.6.0; a stalled disk, and a collapse on one narrow path |
| 2027-01-10 | [The second tests of level 7](2027-01-10-second-tests-of-level-7.md) | An attempt to break the later fixes of wrong answers, with six finds |
| 2027-01-10 | [Tests that changed with the work on slack](2027-01-10-review-of-tests-changed-with-the-slack-work.md) | Seven that are looser, and how to restore each, by reading |
| 2027-01-10 | [The first tests of level 7](2027-01-10-first-tests-of-level-7.md) | Six independent tests, the outside scripts, fresh seeds and the upgrade from 0.6.0 |
| 2027-01-10 | [Tests that were changed for level 7](2027-01-10-review-of-tests-changed-for-level-7.md) | Which were weakened, and which promises were narrowed |
| 2027-01-10 | [900 banks through a lossy restore](2027-01-10-900-banks-through-a-restore.md) | No invoice paid twice, with late and silent banks, and how long payments stopped |
| 2027-01-10 | [The last seeds and planted bugs](2027-01-10-final-seeds-and-planted-bugs.md) | 14,500 seeds, of which two still fail, and a whole run of the planted bugs |
| 2027-01-10 | [The outside scripts and the audit](2027-01-10-outside-scripts.md) | All 284 cases on two builds, the ports, and a stall of full disks |
| 2027-01-10 | [Final timings](2027-01-10-final-timings.md) | Production for 140 s, and the audit beside the baseline and 0.5.0 |
| 2027-01-10 | [The last tests of level 6](2027-01-10-last-tests-of-level-6.md) | Three independent tests on real processes. None was clean |
| 2027-01-10 | [The final black-box runs](2027-01-10-final-black-box.md) | Three runs of ten minutes, which all failed; failing disks; 100 million UETRs |
| 2027-01-10 | [Two tests of `import` under load](2027-01-10-import-tests-under-load.md) | Why they may have failed once |
| 2027-01-10 | [A new user](2027-01-10-a-new-user.md) | The packages, set-up, a migration, a bank's day, faults and restores, by the manual alone |
| 2027-01-10 | [Beside TigerBeetle, on a real disk](2027-01-10-tigerbeetle.md) | Full and small batches with both kinds of ID, on an idle machine |
| 2027-01-10 | [The manual's figures before it was shortened](2027-01-10-figures-of-the-manual.md) | Every figure and calculation of the old pages on performance and sizing |
| 2027-01-10 | [Production on separate machines](2027-01-10-separate-machines.md) | A million a second with a site down, the loss and return of a site, and 9,000 banks |
| 2027-01-10 | [A third review of the changed tests](2027-01-10-third-review-of-changed-tests.md) | Three that are looser, and the rest, by reading |
| 2027-01-10 | [The third tests of level 6](2027-01-10-third-tests-of-level-6.md) | Two independent tests of the new features, and a review of the changed tests |
| 2027-01-10 | [Copies and second ledgers](2027-01-10-copies-finished.md) | The causes of the failed seeds, the outside scripts, and the size of the code |
| 2027-01-10 | [Fresh seeds with shared IDs](2027-01-10-seeds-with-shared-ids.md) | The runs, and the causes of those that failed |
| 2027-01-10 | [The second tests of level 6](2027-01-10-second-tests-of-level-6.md) | Two independent tests of final duplicates and the shorter formats, and the seeds that are undiagnosed |
| 2027-01-10 | [A second review of the changed tests](2027-01-10-second-review-of-changed-tests.md) | Which tests and checkers the speed work and the fixes loosened, by reading |
| 2027-01-10 | [The first tests of level 6](2027-01-10-first-tests-of-level-6.md) | Two independent tests on real processes, and what is not yet run |
| 2027-01-10 | [Version 4 IDs through many windows](2027-01-10-uetrs.md) | A part of `make soak-uetrs`: 14.7 million payments from 900 banks |
| 2027-01-10 | [A review of the changed tests](2027-01-10-review-of-changed-tests.md) | Which checkers, expected failures and deleted tests of level 6 are as strict as before, by reading |
| 2027-01-09 | [The last checks](2027-01-09-last-checks.md) | The lab, the audit, old formats and seeds, after the last fixes |
| 2027-01-09 | [The cost of the fixes](2027-01-09-cost.md) | The audit's loads on 0.4.0 and on 804a1340, in turns |
| 2027-01-09 | [Final checks](2027-01-09-final-checks.md) | What was run at the end of the round of fixes, and what failed |
| 2027-01-09 | [Serving on busy cores](2027-01-09-serving.md) | Black-box runs before and after the fixes of needless refusals and view changes |
| 2027-01-09 | [Failing seeds](2027-01-09-seeds.md) | Why twenty fresh seeds failed on the level 4 release |
| 2027-01-08 | [The promises, on cores of their own](2027-01-08-promises-on-own-cores.md) | Three runs of ten minutes with gray failures and replacements, and older releases' files. No loss, but none of the three passed whole |
| 2027-01-08 | [The last review and audit](2027-01-08-last-review-and-audit.md) | The last changed tests, the scripts for G and H, and the audit on a debug build |
| 2027-01-08 | [The baseline, bd276b04 and fb932584](2027-01-08-final-comparison.md) | The audit's loads on each, in turns |
| 2027-01-08 | [Partial failures, and failovers](2027-01-08-gray-failures.md) | Bad links and slow machines, a failover during a catch-up or with 40 million accounts, and an hour with no fault |
| 2027-01-08 | [Figures from before level 4](2027-01-08-older-figures.md) | Rates, failures and floods, gathered from earlier runs |
| 2027-01-08 | [Separate machines](2027-01-08-separate-machines.md) | The target with TLS, feeds and the archive, a lost site and a power cut. It held 700,000 a second |
| 2027-01-08 | [Members and exports under load](2027-01-08-members-under-load.md) | Seating standbys, moving all six, and reads on standbys, at 150,000 a second |
| 2027-01-08 | [Beside TigerBeetle](2027-01-08-tigerbeetle.md) | Full and small batches on ten cores of a busy machine |
| 2027-01-08 | [A seventh review of the planner](2027-01-08-seventh-review-of-the-planner.md) | Three silent losses and two regressions around the sixth review's fixes, and the changed tests |
| 2027-01-08 | [Following the manual](2027-01-08-reading-the-manual.md) | The runbooks on eight machines, the package, the console, and one payment from the architecture page |
| 2027-01-08 | [The promises, with members](2027-01-08-promises-with-members.md) | Standbys and replacements among the other faults, upgrades, and the changed tests. No loss, and no run that passed whole |
| 2027-01-08 | [`target`, with the chores paced](2027-01-08-target-paced.md) | A million a second on quiet and busy hosts, failover, full batches and overload |
| 2027-01-08 | [Firm payments](2027-01-08-firm-payments.md) | How soon the payer knows, at 20,000 a second, and what the new rules cost other payments |
| 2027-01-08 | [Sizing](2027-01-08-sizing.md) | Restarts, aged windows, banks, rebuilds and cold reads again, and every run of `make attacks` and `make soak` |
| 2027-01-08 | [Storms, banks and attacks](2027-01-08-storms-banks-and-attacks.md) | Cold reads with the statement index, 1,500 banks on a replica, expiries, rebuilds and `make attacks` |
| 2027-01-08 | [A review of members](2027-01-08-review-of-members.md) | Attempts to form two clusters with standbys, retired members and copies. Ten findings |
| 2027-01-08 | [The timeline of a payment](2027-01-08-timeline.md) | Variants of `peak` and `mixed` in turns, and a slow disk with a site down |
| 2027-01-08 | [After the speed work](2027-01-08-after-the-speed-work.md) | `target` and three shortened loads, on a busy host |
| 2027-01-08 | [Full batches, posts and expiries](2027-01-08-apply.md) | One replica against bd276b04, and 20 million holds due at once |
| 2027-01-08 | [The promises after the speed work](2027-01-08-promises-after-the-speed-work.md) | Faults between distant sites, power cuts with a disk cache, and upgrades. A crash and overlong calls, both fixed |
| 2027-01-08 | [A second review of the changed tests](2027-01-08-second-review-of-changed-tests.md) | Three that had become weaker without a reason, and those that have one |
| 2027-01-08 | [Restart](2027-01-08-restart.md) | Restarts at up to 400 million accounts, rebuilds, and the archive at a low rate |
| 2027-01-08 | [Holds and reads](2027-01-08-holds-and-reads.md) | Bounds that travel with holds, reads from records, and storms of cold reads |
| 2027-01-08 | [The commit path](2027-01-08-commit-path.md) | Backups that count, against no records, two rounds and overlapping writes |
| 2027-01-08 | [A review of the choice of a log and of cold starts](2027-01-08-review-of-cold-starts.md) | Waits, restarts, and the earlier reproductions |
| 2027-01-08 | [A second review of `recover` and `restore`](2027-01-08-second-review-of-the-planner.md) | Two silent losses and six other faults, all fixed |
| 2027-01-08 | [A third review of `recover` and `restore`](2027-01-08-third-review-of-the-planner.md) | Six open faults, two of them silent losses |
| 2027-01-08 | [A fourth review of `recover` and `restore`](2027-01-08-fourth-review-of-the-planner.md) | Three silent losses, now fixed, and four other faults. Two ways to two ledgers remain |
| 2027-01-08 | [A fifth review of `recover` and `restore`](2027-01-08-fifth-review-of-the-planner.md) | Two silent losses, and three ways to two ledgers |
| 2027-01-08 | [A sixth review, with cold starts and members](2027-01-08-sixth-review-of-the-planner.md) | Two losses, two ways to two ledgers, a copy's payments, and their fixes |
| 2027-01-08 | [The promises at level 4](2027-01-08-promises-at-level-4.md) | Faults, cold starts, denials, a restore and an upgrade under load, and what bd276b04 wrote |
| 2027-01-08 | [A review of the changed tests](2027-01-08-review-of-changed-tests.md) | Which tests had become weaker, and 18 planted bugs that were missed |
| 2027-01-08 | [Fresh seeds on level 4](2027-01-08-seeds.md) | 12,200 ordinary runs and 6,700 disasters, and what they found |
| 2027-01-08 | [The cost of level 4](2027-01-08-cost-of-level-4.md) | bd276b04 against 2c15272b, on three shortened loads |
| 2027-01-08 | [IDs, receipts, denials and stores](2027-01-08-ids-receipts-denials-and-stores.md) | Other inputs for paying twice, receipts, denials and feeds, and the check before pruning |
| 2027-01-08 | [A review of `recover` and `restore`](2027-01-08-review-of-the-planner.md) | Wrong disks and stores, six faults, and the reads that a plan makes |
| 2027-01-08 | [`target` and `target-failover`](2027-01-08-target.md) | A million entries a second with a site down, and failovers at 600,000 |
| 2027-01-08 | [Imports, files and clocks](2027-01-08-imports-files-and-clocks.md) | Other inputs for repeated imports, saved files, late posts, fast clocks and the unasked raise |
| 2027-01-03 | [The cost of the final code](2027-01-03-cost-of-the-final-code.md) | 2245b39e against 2f3fc728, on three full loads |
| 2027-01-03 | [The last long runs](2027-01-03-last-long-runs.md) | Fresh seeds and their 13 failures, the evaluation, the enumeration, the soak test and CI |
| 2027-01-03 | [The promises, after the last fixes](2027-01-03-promises-final-check.md) | Every row, three runs of ten minutes of which two failed, the reviews' scripts, the audit, and one new bug |
| 2027-01-02 | [Planted bugs](2027-01-02-planted-bugs.md) | Every run of all of them, and what was done about each miss |
| 2027-01-02 | [The promises, checked a fourth time](2027-01-02-promises-fourth-check.md) | Every row before the last fixes, two runs of ten minutes, and the failures that the third check left unexplained |
| 2027-01-02 | [Tests after the third fixes](2027-01-02-after-the-third-fixes.md) | Every run of CI, and flow control |
| 2027-01-02 | [The cost of all the fixes](2027-01-02-cost-of-the-round.md) | 2245b39e against 5e0173bb, on three loads |
| 2027-01-02 | [Long runs of the simulator](2027-01-02-long-runs.md) | Fresh seeds of every kind, the evaluation, and five new bugs |
| 2027-01-02 | [The promises, checked a third time](2027-01-02-promises-third-check.md) | Every row, three runs of ten minutes, the checker's excuses, the reviews' scripts, the audit, and three new bugs |
| 2027-01-02 | [Tests after the second fixes](2027-01-02-after-the-second-fixes.md) | What they cost, attacks, fresh seeds, the scripts of the reviews and the audit |
| 2027-01-02 | [The promises, after the second fixes](2027-01-02-promises-after-the-second-fixes.md) | Every row again, three runs of ten minutes, and four new bugs |
| 2027-01-02 | [The archive's runbooks](2027-01-02-archive-runbooks.md) | Following them literally on real processes, with TLS; one new bug |
| 2027-01-02 | [Tests after the first fixes](2027-01-02-after-the-first-fixes.md) | Fresh seeds, the scripts of the reviews, attacks and the audit |
| 2027-01-02 | [The promises, after the first fixes](2027-01-02-promises-after-the-first-fixes.md) | Every row of the saved list, under load and faults on one busy machine; three new bugs |
| 2027-01-02 | [The cost of the first fixes](2027-01-02-cost-of-the-first-fixes.md) | The level 2 release against level 3, on three loads |
| 2027-01-02 | [Final fault check](2027-01-02-final-fault-check.md) | Thirty minutes of faults at the peak on separate machines, with an archive, an upgrade and restores; two complete verdicts of three, and one weakness |
| 2027-01-02 | [Old and new](2027-01-02-old-and-new.md) | What receipts and the archive cost at the peak, and three workloads against an older commit |
| 2027-01-02 | [Random seeds](2027-01-02-seeds.md) | Every large batch of fresh seeds, its failures, and what a seed costs |
| 2027-01-02 | [Upgrading](2027-01-02-upgrade.md) | Forward, back and forward again under load, with two real binaries |
| 2027-01-02 | [An operator's first day](2027-01-02-operator-drill.md) | Following the runbooks literally, with a tired operator's mistakes |
| 2027-01-02 | [Joining as a bank](2027-01-02-joining-as-a-bank.md) | Following the documents literally, and one hostile bank against receipts |
| 2027-01-02 | [Ten planted bugs](2027-01-02-ten-planted-bugs.md) | Which of a reviewer's bugs the tests caught, and the tests that were missing |
| 2027-01-02 | [Security review](2027-01-02-security-review.md) | One hostile bank against controls, caps, cycles, returns, enquiries and the ID window |
| 2027-01-02 | [Latency](2027-01-02-latency.md) | The peak against the reference server, faults, and flow control again |
| 2027-01-02 | [Restarting with a full ID window](2027-01-02-restart-with-a-full-window.md) | Loading 9 GB of filters |
| 2027-01-02 | [Restoring](2027-01-02-restore.md) | Losing every disk under load, with Ceph as the archive |
| 2027-01-02 | [Pruning](2027-01-02-pruning.md) | The soak test, one epoch at its real size, and fault checks with an archive |
| 2027-01-02 | [Flow control](2027-01-02-flow-control.md) | Mixed request sizes, feeds, attacks and batches of random seeds |
| 2027-01-02 | [Fault check](2027-01-02-fault-check.md) | Faults under load on separate machines, checked against each guarantee |
| 2027-01-01 | [Fault checks](2027-01-01-fault-checks.md) | The same, on one machine and on six |
| 2027-01-01 | [One machine](2027-01-01-one-machine.md) | Latency, throughput and overload |
| 2027-01-01 | [Six machines](2027-01-01-six-machines.md) | Losing a site, full batches and capped links |
| 2027-01-01 | [Capacity](2027-01-01-capacity.md) | Memory, disk, restarts and rebuilds |
| 2027-01-01 | [Mutation testing](2027-01-01-mutation-testing.md) | Which changes to the code no test notices |
