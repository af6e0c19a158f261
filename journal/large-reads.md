# A flood of large look-ups

**The problem.** Beside 48 callers who each looked up 10,000 old IDs again and again, a small bank's p99 was 3.4 times its usual, against an aim of 2. That was with
[rests between heavy reads](overload.md#floods) already in place. I also timed a page of the small bank's statement meanwhile, which nobody had done. It took 270 to 640 ms, where it should take 3:
anything over 64 items waited in the one queue that the flood had filled.

Figures are from `scripts/bench/overload.py floods` on a 32-core virtual machine (AMD EPYC), the variants in turn. Its disk was uneven, so that the usual p99 moved between 4 and 9 ms. Each run gives both.

## Fewer reads, or fewer at once?

I had blamed the cap on a rest, so the obvious cure was a longer one. The other was to let each replica run one such job and not three. Both give these *searches* a queue of their own.

| Two runs each | The median second's p99, usual and in the flood, ms | The worst second's | Look-ups answered a second | The statement, ms |
|---|---|---|---|---|
| Before: three jobs, shared with all heavy reads | 3.9 to 14.8; 7.4 to 10.0 | 22; 26 | 42; 60 | 645; 274 |
| Three jobs, and rests three times as long | 6.3 to 14.1; 6.0 to 10.8 | 24; 19 | 19; 48 | 4.0; 3.3 |
| One job (b43639f) | 3.8 to 6.8; 4.0 to 5.3 | 8.8; 6.1 | 82; 45 | 2.8; 2.4 |
| One job, and rests twice as long | 9.4 to 10.3; 6.7 to 6.9 | 13; 8.6 | 41; 96 | 3.7; 2.5 |
| **Three jobs, falling to one as payments feel them** (07ae153) | 4.0 to 5.3; 7.8 to 10.3 | 22; 24 | 40; 33 | 2.8; 4.2 |

The longer rests were temporary switches. **So the obvious guess was wrong:** they hardly helped, and one job did, while answering as many. The device [does one thing at a time](sharing-a-disk.md), so each
of a commit's trips to it waits for every read that is outstanding. It seems to be their number at once that hurts, more than their number a second.

**One job for good has a price.** With no payments about, one replica answered 21, 27 and 27 such look-ups a second, against 26, 50 and 41 with three. And in a long history, where one search can take seconds, a second
caller would time out on an idle cluster. So the throttle that sets the rests sets the number of jobs too. Its price is the flood's first second, before it bites.

## Pages

The statement still waited 173 ms behind a flood of 10,000 accounts, and 79 behind one of retries. Reads of up to 256 items now have a queue too, which made the first of those 7 ms.
Taking the smallest first from one queue would not have done, since a rest of up to 400 ms holds a job's place.

## A queue that served only the doomed

The independent checker flooded one replica with searches that took 2 s each, on a busy machine. Eight callers got 17 answers in 14 s, and 32 callers got 5; before these changes, 18 and 9. Each search was begun
just before its deadline, and ended after it. It is the same collapse as [the client's](backlog.md#three-causes), and I had not looked for it here. A search that has waited half its time is now
refused with `RESOURCE_EXHAUSTED` (dacadfa). A simulator test shows that, but we did not repeat the checker's measurement.

## Left alone

- Queues are by size and kind, and not by bank. A look-up of 257 IDs waits behind another bank's flood, or is refused.
- The half is counted from when a search joins its queue, which may be well after its call began.
