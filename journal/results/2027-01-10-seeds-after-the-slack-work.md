# Fresh seeds after the work on slack

**3,010 fresh seeds ran on 4f2e208f, and 36 failed, from two causes.** Three seeds showed a bug of the product, [S823](../bugs/S823.md), which 0.6.0's code has too. The other 33 were a step that the simulated operator lacked, [S821](../bugs/S821.md).
All 36 pass with those two fixes. They ran on twelve cores of a busy machine, so nothing here is a timing.

## On 4f2e208f

Each batch counts up from its first seed.

| Replicas | Batches' first seeds | Runs in each | Runs | S821 | S823 |
|--:|---|---|--:|--:|--:|
| 1 | 82N0000000100000, for N of 0, 2 and 3 | 120, 300, 300 | 720 | 0 | 2 |
| 3 | 82N0000000300000, for N from 0 to 3 | 120, 120, 200, 200 | 640 | 14 | 1 |
| 5 | 82N0000000500000, for N from 0 to 3 | 60 | 240 | 5 | 0 |
| 6 | 82N0000000600000, for N from 0 to 4 | 150 | 750 | 14 | 0 |
| 3, with `--disasters` | 82N0000005300000, for N of 0, 2 and 3 | 60, 100, 100 | 260 | 0 | 0 |
| 6, with `--disasters` | 82N0000005600000, for N from 0 to 3 | 100 | 400 | 0 | 0 |

The seeds of S823 were 8200000000100012, 8200000000100113 and 8200000000300099. In each, an old transfer passed a restore's fence and was logged, and was then refused for another reason.

## On 98d11121, with both fixes

None of 590 failed.

| Replicas | First seed | Runs |
|--:|---|--:|
| 1 | 8300000000100000 | 300 |
| 3 | 8300000000300000 | 150 |
| 6 | 8300000000600000 | 80 |
| 3, with `--disasters` | 8300000005300000 | 60 |

An earlier seed, 1421706374000001 on cdfe9ec9, was a mistake of the checker: [S820](../bugs/S820.md).

## Planted bugs

On f92fa7d9, the six patches that were new since cdfe9ec9 and the two that had changed were each caught by its test, and each test passed with no bug planted. The others were not run.
