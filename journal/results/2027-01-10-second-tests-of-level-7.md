# The second tests of level 7

A model that had written none of the code spent about half an hour trying to break the fixes made between cdfe9ec9 and 1b2f07e2. It ran the real programs, built from 1b2f07e2.
It made six finds, four of which paid something twice. All six are fixed.

## The finds

Each had a control without its trigger, which passed. S801 and S803 used six replicas, and the others one replica with TLS and the tiny geometry.

| Find | In the fix of | What happened | How often |
|---|---|---|---|
| [S800](../bugs/S800.md) | K207 | A file with no name was paid again under new IDs, once 20 lines had been added at its top | 15 of 18 |
| [S802](../bugs/S802.md) | K207 | After eight refusals of a line, every copy of it was paid | 2 of 2 |
| [S804](../bugs/S804.md) | S721 | A fast clock's void was not remembered after a restore, so its hold came back and was posted | 2 of 2 |
| [S805](../bugs/S805.md) | K30 | A recovery from a saved survey, with no store, missed a fast clock, and a retry was paid | 2 of 2 |
| [S801](../bugs/S801.md) | K10 | `mendlog dev` would not start after `mendlog dev --no-archive` | 2 of 2 |
| [S803](../bugs/S803.md) | K211 | An operator's `anchor drop` of a second store erased that of the first | 2 of 2 |

Other edits of S800's file of 200 lines were tried too:

| Edit | Paid twice |
|---|---|
| The first half removed | 8 of 8 |
| The first 20 lines removed | 5 of 8 |
| Another order, with 10 new lines | 2 of 8 |
| Another order alone | 0 of 8 |
| 20 new lines at the bottom | 0 of 10 |

After the fixes, their author ran each script and its control once, and all passed. S800's then paid 0 of 10 files twice with lines added at the top, and 0 of 10 with the first half removed.
Of 100 fresh seeds with the fixes, one failed, and it did without them too: [S806](../bugs/S806.md), which is now fixed.
No independent test has tried to break these seven fixes.

## What held

| Fix | What was tried |
|---|---|
| S722 | Two random files of lines to send again, 959 in all, with holds and in one case caps. The marks came in random order. No line was refused, and the balances matched |
| K207 | Three copies of a file raced 15 times, and each time one was paid. The check also worked with the store down, with no undated IDs allowed, and with a replica of 0.6.0 |
| K211 | `open` after a restore refused an operator alone, the proposer, and a certificate with no name. The drop of a store could not be proposed |
| K10 | Once both first stores had been dropped, they filled, and the next cold start served |
| U25 | A bank, its read-only certificate, an auditor and the operator each got the right position, before and after the marks |
| K30 | `recover` gave six machines the same token, though their logs had no checkpoint yet |
| S604, S711, S712, S713 | An earlier test's script for each passed once |

## Leads that are left

- Since [S691](../bugs/S691.md), a restored cluster of one whose only store is dead cannot follow the advice to add a store, because its start waits for the dead one. This was seen once.
  A recovery without that store opened it, in one later run, and the manual now says so. The error message still names only the other way.
- Nothing was run on the fixes of S692, S696, S706 or S723.
- Nor was a whole restore by the procedure of 0.6.0, two restores within a week, or any fault under load.
