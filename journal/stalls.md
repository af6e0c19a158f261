# A timeout for a cluster that keeps stalling

**The problem.** Offered 150,000 transfers a second on 16 cores that 18 busy threads also wanted, a cluster went on changing its primary for 40 s after the last fault.
The independent checker's closing reads were refused, so it called *convergent* broken. I first wrote that down as a limit. It was a bug.

## What the logs showed

I ran the checker's two schedules again, starved in the same way, for 150 s each. One failed just as before. Of 135 resignations, 112 were for *too few replicas in touch*, and they went on when no fault was in force.
The packets between sites pass through a process of the lab's, which was starved like all the rest, so silences of over 130 ms were ordinary. A replica already leaves its own stalls out of its count, but it cannot see a link's.

Waits did grow with each failed view change, but **one commit set them back**, and nearly every view committed something. And a backup's wait for its primary never grew at all.

## The options

| | |
|---|---|
| A longer timeout for good | Not tried. The timeout is most of a fail-over, which has 300 ms in all |
| Count recent views, and wait longer after several | Not built. A rolling restart, or a run of real faults, would slow the next fail-over. And once it worked there would be no views to count, so it would relapse |
| Learn from a resignation that proves needless | Not built. Only that primary learns, so all six must fail in turn |
| **Learn from the silences themselves** (now in `failure_detector.rs`) | Every replica hears every other ten times a second, whoever leads, and goes on hearing the stalls after they have stopped costing views |

A silence counts if it ended by itself, on the same connection, within 2 s. A replica wants to wait twice the silence that three peers have each shown four times in the last 33 s. It says so in its gossip,
and all allow what three of them want, up to eight timeouts. A door with no primary refuses its calls at once if it hears almost nobody. That was what refused the closing read, after 107 ms, so it allows the same slack.

## What the first tries got wrong

Independent checkers found these, with the simulator. Each now has a story in `stalls.rs`.

| | The mistake | What it cost | Now |
|---|---|---|---|
| bc1841c | It lengthened the timeout itself, and with it a slow primary's time on trial | A primary with a hung disk stayed for 15 s, and not 0.85 | Slack is added once, and the trial gets none |
| bc1841c | Each replica decided alone. I thought that a sick site would harm only itself, but a pre-vote needs one of its two | A fail-over of 1.04 s, and not 0.14 | They agree in gossip |
| 8809c0e | Two silences made a habit. But a replica's own outage is a silence of all its peers | The same, from the fifth ordinary fail-over in a row: the flaw for which I had passed over counting views | Four do. The stories that bring on slack went from three stalls to four, and the one that must not, from one to three |

It also kept suspended primaries in office, and so brought out [an old hole in the reckoning of time](cluster-clock.md#a-pause-that-a-step-back-hid).

## What it gave

The two starved schedules, once on each commit. The first row is my run and the others are the checkers'. Some resignations are rightly due to the 43 to 56 faults of each run.

| | Resignations | Views after the last fault | Answered a second, of 120,000 | The witness's verdicts |
|---|---|---|---|---|
| Before (dacadfa) | 70; 65 | 11; 7 | 19,000; 19,300 | *Convergent* broken in one |
| bc1841c | 31; 21 | 3; 1 | 17,500; 21,600 | Held |
| 8809c0e | 41; 32 | 2; 3 | 19,500; 25,400 | Held |
| As it is: 6523240 | 38; 50 | 3; 0 | 29,500; 33,400 | Held |
| 07c5580 | 44; 40 | 3; 2 | 28,300; 32,800 | Held |
| 4401d77 | 49; 39 | 3; 2 | 25,300; 29,400 | Held |
| a5e3aa8 | 38; 42 | 1; 0 | 25,500; 24,600 | Held |

**Every one of these runs still counts as failed.** Such a machine serves a fifth of what it is offered, so `bench` ends with 27,000 to 170,000 outcomes that it could not learn within four deadlines, and does not check its balances.
The slack does not mend that. And in one run of a half-finished fix, a closing look-up of 10,000 IDs timed out while `bench` was still draining, which the witness also called *convergent* broken. That could recur.

**The price.** While everything is stalling, and for half a minute after, a primary that goes silent may be kept for a second and not 130 ms. One whose connections close is given up at once, as before.
