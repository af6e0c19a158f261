# The witness: checking the promises from outside

**The problem.** The simulator never meets a socket or a real file, and the tests with real processes only kill them, which
spares the page cache. Nothing had shown that a real power cut is survived. And all of those tests were written by people who
knew the code. So the witness was written from the documents alone. Its results are in `docs/promises.md`.

**Positions, or a linearizability checker?** Both. Every answer names a position, so one pass over the log checks everything, at
about 200,000 entries a second on the test machines. But that trusts our own model. Porcupine trusts nothing, and its search grows
quickly with the calls that overlap, so it gets eight pairs of accounts with three clients each, whose payments are often refused.

**Judging five seconds without knowing the faults.** A frozen replica answers nothing, and is not at fault. Telling the checker
about faults would tie it to whatever makes them. Instead statuses go down the same connection ten times a second, and a call is
charged only for the time in which they were being answered.

**Would a missing flush show?** We expected not with direct writes, which reach a virtual disk without a flush, and so also made
a build that writes through the page cache. The guess was wrong: without flushes both builds lose entries at the first cut of all
six. Presumably the bytes arrive, but the file's new length does not. Neither gives a wrong answer. The replicas notice the loss
and refuse writes.

**One machine or many?** Separate machines could not be had at first, so `lab.sh` makes power cuts by shutting down ext4 images,
and partitions with routing rules. It stays, since anyone can run it.

**Would a stale read show, when backups answer first?** Not at first. With sites 10 ms apart, the planted bug
`rule-12-a-read-forgets-the-shared-ack` passed 7,000 reads that followed straight on another replica's answer, under one-way cuts too. A read
waits a round trip for its vouchers anyway, and by then the primary has its acks. The window opens only when the primary hears two
backups, which is enough to vouch, and misses three, which count acks among themselves; and it must close before the timeout. So we made that
very fault, `muffle`, and the bug then gave about 200 stale reads in each of four runs. Distance and partitions alone would have checked nothing here.

**Two wrong clocks were enough.** We had reported that with two clocks wrong no hold expires early. That was true of the runs, and not of the code:
it takes two slow clocks and the silence of two right ones together, which the random faults first drew in the third check, in one cluster of seven. A fault that
is drawn so seldom cannot show that it is cured, so we dealt it alone, and ran the old build beside the new: 59,412 early holds against none. Reading the fix
found a case that neither run had met, a cold start after a blackout longer than half the clocks' error. The simulator confirmed it, and `cf08113` narrows it.

**The check costs as much as the run.** Reading back and replaying 48 million entries takes four to six minutes, and the cluster must stay up for it. With a fixed
allowance of machine time we started six random runs at once, counting on three or four minutes. Machines were slow to start, and four of the six had to be stopped half
read. Four runs checked would have been worth more than six recorded. If `check` first copied the log to a file, the replicas could be let go sooner.

**Keep the schedule.** The third check kept its results, and not its schedule of faults between machines. The repeat wrote one anew, and when its Rust clients fared
far worse we could not tell whether the faults, the machines or the code had done it.

**Telling the checker about faults after all.** Whether any four keep serving was left to a person, who once did not look. Now the lab writes down who is struck and when, and `check` may be given that.
Most faults end within 6 s, which would hide four that never serve, so `shun` and `strand` last up to 18. With `mislead` they also deal the case of two wrong clocks, and caught `20e6129` in two minutes.

**A crowded machine measures itself.** Beside three other clusters and the simulator, one schedule cost `bench` 2.3 million transfers. With its cores to itself, the same draws cost none.

## Where the witness itself was wrong

- It called an `EXPIRE` that is refused with `HOLD_NOT_OPEN` a fault. That is a void that a post has beaten to the log, and no
  document forbade it. It now must have the model's outcome, name a hold that was accepted, and not be early.
- It measured a pause by the first write to be answered after it, which may be a new one, and so saw 0.7 s of a pause of over 5 s.
- The lab printed "all held" when it was interrupted, and a partition of all six from "the others" cut nothing.
- It kept writes that were never answered from Porcupine, which then refused a read that had seen one. That showed only in a build
  without flushes, which had already failed for leaving them unanswered.
- The first report on clocks said that a primary with a wrong clock expires holds early. That run had gone on to skew all six.
- It calls a log that it cannot finish reading a broken *durable*, even when we stopped the replicas ourselves. The build without flushes fails in just that way, so it stays.
- In a trial, holds waited while two clocks were fast by exactly 2 s, and it counted that against the cluster, though within its limit. Delay widens the bounds on the time, so 2 s is already doubt. It now excuses that.
