# Planted bugs

Every patch in [testing/planted-bugs/](../../testing/planted-bugs/README.md), on one shared machine with 32 cores, four at a
time. The first run caught 499 of 517. No miss showed a bug in the product, and no patch was deleted.

## Runs

| Commit | Patches | Caught | Missed | Notes |
|---|---|---|---|---|
| 6af1c424 | All 517 | 499 | 18 | By a private driver with the script's commands. Every test passed with no bug planted |
| 7be9ffc9 | All 533 | 495 | 38 | By the script. 36 did not compile, because build directories had been merged by hand |
| 16da0178 | All 544 | 541 | 3 | By the script. It caught 35 of those 36, and the other is the race below |
| fef7b4ff | 14 | 14 | 0 | By the driver: the patches that were new or changed, or whose tests were |
| fef7b4ff | 47 | 47 | 0 | By the driver: the simulator's other patches in changed files of restore and recover, or with tests of a restore's losses |

**No single run has caught every patch.** The last three misses were mended afterwards, and each was then seen caught by hand.

Every other mended patch was caught in the next whole run. A trial of the changed script caught four of four, and one start of it at
16da0178 was stopped within a minute because it had no log.

At 6af1c424 the script itself could not have passed: it did not recognize the result of a `should_panic` test. That is
mended. It now also makes one control run for each test binary and takes the patches in order of file, so the whole run
takes about half an hour.

## The misses

The first 18 were missed at 6af1c424, the next two at 7be9ffc9, and the last three at 16da0178. The causes come from reading the code.

| Patch | Hidden by | What was done |
|---|---|---|
| `archive-a-lone-pass-uses-half-the-jobs` | A loose limit: 221 round trips without the bug, 386 with it | The limit is 300, not 500 |
| `rule-17-acks-by-length` | The commit wait (A53) | The test also asserts that no record is asked for |
| `rule-09-truncates-twice` | The commit wait | The test runs both with and without the wait |
| `rule-11-only-the-starting-log` | The commit wait | The same |
| `rule-17-a-doubted-log-is-left-out` | The commit wait | The same |
| `rule-08-the-longest-log-wins` | Not traced; probably the recording of a view's first batch | A new test of one candidate |
| `recover-a-longer-log-is-a-witness` | The rule for a tail beyond a later view | A new test, with an uncommitted tail |
| `start-gives-up-without-its-peers` | Replicas take turns to give up | The test waits 40 s, not 20 s |
| `start-is-unsure-without-its-peers` | A log with no readable end mark has no ceiling | A new test, with one unreadable block |
| `start-the-fewest-sectors-own-the-directory` | The directory's mark | A new test of the reading alone |
| `restore-the-primary-seals-before-it-knows` | The wait for a first probe of the archive | A new test, with the bucket down |
| `restore-an-unreadable-superseded-object-is-absent` | A second read of the object | The test also hides the object from listings |
| `invariant-a-refused-hold-keeps-its-room` | Holds are refused before they take room | Names a test with a dated payment |
| `rule-17-distant-backups-commit-an-unrecorded-batch` | Not traced | Names the test that no ack is sent |
| `client-an-old-refusal-hides-an-acceptance` | A filter on refusals | Removes both guards |
| `case-13-the-lower-middle-clock` | The fresh reading of the clocks for each hold | Removes both guards |
| `restore-two-recoveries-hide-the-lineage` | A flag in the incarnation's number | Removes both guards |
| `rule-17-a-disproved-report-competes` | The rule that keeps what a witness set holds | Removes both guards |
| `rule-17-a-first-commit-is-not-recorded` | The refusal of a log that lacks what a majority holds (A163) | Names a test that also runs with replicas down |
| `rule-17-voters-are-not-compared-with-the-fetch` | The same | The same |
| `rule-17-voters-are-not-compared-with-history` | A163's comparison of the voters' heads | Names a test with a pruned copy |
| `repair-padding-hides-a-flipped-header-bit` | The mending of an empty replica's last blocks | Removes the later guards too. The test passes if only those are removed |
| `case-13-a-frozen-process-trusts-itself` | A race: the test with real processes caught it at 6af1c424, and not at 16da0178 | Names a test in the simulator. The test with real processes is unchanged, and cannot be relied on to catch it |

Where a patch removes both guards, its test shows only that one of the two works.
