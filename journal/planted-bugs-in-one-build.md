# Planting all the bugs in one build

## The problem

No single run had caught every planted bug, because a run was too costly to repeat. Each of the 544 patches had a build of its own: the
patched crate, every crate above it, and a test binary. About 150 patches had changed in this round, and most of those had never been run.
`make test` checked only that they applied, which a patch that no longer compiles also does.

## The options

| Option | Verdict |
|---|---|
| Retire all but one patch for each rule and guarantee | Allowed by issue 38. But several of the misses below were in patches that it would have retired |
| Cheaper builds, with less optimization | Not tried. Each build still type-checks the simulator's 1,400 tests, and the tests would run slower |
| Several patches in a build | One bug could fail another's test, and hide a miss |
| A switch written by hand for each bug, in the product | It puts 544 branches in the code that ships |
| **Generated switches, in the copy** | Chosen. It is known as mutant schemata |

The script applies each patch alone, and compares the functions' bodies with the clean ones. Each body that differs is put at the top of
its function, behind a test of `PLANTED_BUG`. The patched text runs unchanged, and only one bug is on in a process. rustfmt's layout is
regular enough to find the bodies with a pattern. The first pattern took a destructured parameter's brace for the body's.

534 of the 544 patches fitted as they were. Eight more did once they changed a constant where it is used, or kept a returned iterator's type.
A patch that does not fit, or that breaks the shared build, is built alone as before.

The control run uses the shared build with every switch off, so it also shows that the switches change nothing for those tests.

## What the first run found

| Patch | Why it was missed | Mend |
|---|---|---|
| `limits-not-in-a-checkpoint` | Tests now found their ledgers at level 4, which writes snapshots with other code | The test runs at levels 3 and 4, and level 4 has a patch too |
| Two on end marks | Small batches now go in one long write. The tests demanded several writes, but counted a write's extents | They also run on a log of large batches |
| `rule-14-a-missing-file-ends-the-log` | Probably a checkpoint now moves the spare superblock past the missing file. That was not confirmed | A new test has no checkpoint |
| `apply-a-second-job-overtakes-the-first` | Its test relied on the simulator's random delays to swap two jobs | A new test scripts the swap |
| `import-an-old-name-is-not-noticed`, `window-6-a-repeated-command-gets-todays-date` | A later search of the archive guards those tests' cases twice | Each names an existing test that isolates it |
| Two that let a replica start when it must refuse | Their tests waited for ever for it to exit | They fail after a minute |
| One on vouching | It named a field that had moved, and did not compile | The new name |

No patch was retired. None of the misses was a bug in the product.

## What later runs found

| Patch | Why it was missed | Mend |
|---|---|---|
| `rule-13-overlapping-superblock-skips-the-spares` | By reasoning, a power cut destroys only a superblock that nobody has acknowledged | A new test demands each spare |
| `archive-a-reader-skips-blocks-that-it-never-read` | Something else mends the damage in its test. What, was not found | It names the test that counts downloads |
| `flow-a-brief-lag-turns-callers-away` | Hold-ups of 140 ms trip neither the real limit nor the planted one | A case of 170 ms |
| `prune-a-rebuilt-replica-rechecks-every-epoch` | In the simulator the floor rises before the epochs' tables are fetched, so B107's test read 302 blocks with or without its fix | A new test puts the tables on the disk. It reads 4,349 blocks without the fix |
| `rule-12-an-old-read-index` | Its test caught it at dd062577, and not at 45004b2f. The cause was not found, and **that test is still too weak** | It names a test of `vsr`. A second test of rule 12 in the simulator catches it too |

The first four were new patches. Their authors had been asked to leave the checking to these runs.

## The runs

The first ones had three jobs, on a machine whose load was 40 to 400.

| Commit | Patches | Result |
|---|--:|---|
| 11c6a26b | 544 | Two starts failed to build: on the script's own pattern, and on the stale patch |
| 11c6a26b | 544 | 524 caught and 7 missed. It was stopped while two tests hung, before the 11 separate builds |
| dd062577 | 547 | 544 caught, in 27 minutes and 60 core-minutes. The two hanging tests were ended by hand, and a new test failed its control |
| 97be1a57, and the next two builds | 556 to 565 | Stopped early, as the code moved on. The new and changed patches were tried by hand, and four were missed |
| 45004b2f, on the final code | 565 | 562 caught and one missed. It was stopped to free the cores for CI, after 417 of 513 controls had passed and before the two separate builds |
| acf09d64, with 12 jobs | 565 | 563 caught. Eight steps in a pass had made one test's limit too loose, and a fix had left one patch without effect. Both were mended |
| 81893abb, with 14 jobs | 565 | **All caught,** in about six minutes |

Some of these commits were later rebased.

At 45004b2f the other 96 controls were then run by hand, and 95 passed. `clusters_of_six_keep_every_guarantee_through_every_kind_of_fault` failed,
as it did in CI at that time, and its output was not kept. So that run's catch of `rule-12-a-backup-commits-on-two-acks` does not count, which leaves 561.
