# Batches of random seeds, 2 January 2027

Every batch was of fresh seeds, with six replicas. [The journal](../simulator-bugs.md#three-in-212600-and-a-near-miss) explains each failure.
The large batches ran on virtual machines with eight cores each (AMD EPYC), and the small ones on one shared machine. The first two, and those from c39347c on, used
`mendlog simulate`. The rest called the same function from a small program that was built with profile-guided optimization.

| Commit | First seed | Machines | Seeds | Failed | Cause |
|---|--:|--:|--:|--:|---|
| 7cfc409 | 4100000000000 | 20 | 194,200 | 3 | Pruned peers were asked first; a scrub skipped unverified epochs; a crash while a hole was rewritten |
| 7cfc409 | 4150000000000 | 1 | 18,400 | 0 | |
| e628539 | 4160000000000 | 1 | 12,954 | 0 | Three slow recoveries showed that a candidate's hung disk could go unnoticed |
| 8dcd877 merged with receipts | 4200000000000 | 16 | 141,888 | 2 | A start trusted one readable slot; a stale listing hid an earlier restore |
| The same | 4180000000000 | 1 | About 8,000 | 1 | An emptied bucket was filled too slowly |
| 755eaa9 with those three fixes | 4300000000000 | 14 | 173,488 | 161 | In 160, a checker counted an interrupted restore's writes, which 505d7c3 corrects. In one, an old release applied a raise |
| The same | 4190000000000 | 1 | 11,415 | 8 | The same checker |
| 948b512 with the fix in 42fb4fa | 4400000000000 | 6 | 56,748 | 0 | |
| The same | 4195000000000 | 1 | 5,496 | 0 | |
| a8ef8f6 | 4196000000000 | 1 | 3,782 | 0 | |
| c39347c | 5000000000000 | 30 | 281,300 | 1 | [State transfer fetched one tiny segment in each round trip](../simulator-bugs.md#one-tiny-segment-in-each-round-trip) |
| 664c3fa with that fix | 5100000000000 | 1 | 6,500 | 0 | |
| 7dc0136 | 6000000000000 | 30 | 471,100 | 1 | The only block to splice from was in the archive |
| 49b5254 | 7000000000000 | 30 | 440,700 | 6 | A restore looked in only one store for a block to splice from (twice); a scrub never went back for blocks that it had skipped. Three checks were wrong |
| 45c16c2 | 8000000000000 | 45 | 636,300 | 3 | A stray superblock slot on a disk with no log; a slow replay from the archive. One check was wrong |
| 45c16c2 with the fix for the stray slot | 9000000000000 | 1 | 24,050 | 0 | |
| c27f948 | 9100000000000 | 1 | 129,825 | 0 | |

Machine *n* began at the first seed plus 1,000,000 *n*, and counted up until its time was over. At 7cfc409 each machine ran a second
range, which began 100,000 higher, or 1,000,000 higher on the shared machine. The 169 seeds that failed with 755eaa9 were run again with 42fb4fa's fix, and passed.
At c39347c each machine ran ranges that began 100,000 apart, and the count is of the seeds whose reports were collected. The batch at 664c3fa has 5,000 seeds from its first, and 1,500 from 100,000 higher.
From 7dc0136 on, each core ran its own range, and the ranges began 100,000 apart. Five of the six seeds that failed at 49b5254 also fail at 7dc0136.

Thirteen failures had distinct causes in the product: eight in the first 915,000 seeds, and five in the next 1,548,000. None of those five lost an entry or gave a client a wrong answer.
All but one of the causes appeared only once, so more probably remain. **No commit has yet passed a million seeds.**
Each of the four checks that were replaced was reviewed by someone who did not write the replacement, and one replacement was then made stricter.
The slowest recovery took 23.4 s at e628539, and 22.0 s in any later batch, of 30 s allowed.

## What a seed costs

A seed took 0.30 to 0.32 core-seconds on the eight-core machines, and the machines differed by a factor of two. On the shared machine it took 0.27 at a36c724.
The profile is flat: BLAKE3 takes 19%, copying memory 9%, and no other function 3%. Profile-guided optimization took 13% off in one rough comparison, between different commits.

One optimized build, made with a profile from other compiler flags and another commit, died of a division by zero in the processor. It did so twice, on seeds from 4170000000000.
Builds with a matching profile never did. A compiler fault is the likely cause, since Rust checks its divisions, but that was not confirmed.
