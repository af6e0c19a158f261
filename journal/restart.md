# Restarting within 20 s, and staying within memory

**The problem.** With 40 million accounts, a killed replica must serve again within 20 s. It loads a snapshot of 1.1 GB, and replays
from there. (Most of those bytes have since moved to [rosters](rosters.md), which are read instead.) Checkpoints fall due every 10 million entries, so on paper the replay is about that long.

Figures are single runs of `scripts/bench/capacity.py restart --replicas 3`, with the data in memory, under 150,000 a second, on
a 32-core machine that was shared. The kill comes as a snapshot is finished, before its checkpoint counts.

| | Load average | To replay | Loaded | Serving |
|---|---|---|---|---|
| One pace for all chores | 70 to 90 | 24 million | | Not after 55 s |
| Snapshots paced apart (267d38e and later) | 8 | 13.8 million | 6.5 s | 17.1 s |
| | 44 | 14.3 million | 11.2 s | 30.2 s |
| | 64 | 15.0 million | 12.7 s | 35.6 s |
| | 81 | 13.9 million | 13.8 s | 32.5 s |
| Killed again, at the next such moment | 76 | 14.7 million | 33.0 s | 90.0 s |
| | 39 | 23.4 million | 7.0 s | 33.3 s |

**Checkpoints were being skipped.** Chores shared 200 bytes for each entry applied. That is enough for chapters and merges, but the
snapshot adds 110. It was still being written when the next fell due, that one was skipped, and the replay doubled. Tests had
not shown it, since their snapshots are tiny.

Snapshots now have 300 bytes of their own for each entry *committed*, so one is done within 3.5 million entries. Committed, and not applied,
because a replay passes the point where a checkpoint is due. The snapshot that begins there takes turns with applying at the ledger's
lock, and pacing it by the replay gave it the most turns just when they were dearest.

That has a price, in the last row: the slow snapshot can make a replaying replica skip the next one. We accepted it, since it
takes two crashes within minutes.

**Slower snapshots, and a faster replay.** At 300 bytes an entry, snapshots made the worst seconds of the peak ([sharing-a-disk.md](sharing-a-disk.md)), so they
now have 180, and the longest replay is 16 million entries. That took 25.7 s in one run. Watching it second by second, it went at 3 to 4 million
a second until the checkpoint fell due, and then at 1.4. I had blamed the lock, but it is putting aside the old figures of nearly every account touched. So a long replay
now skips one checkpoint. With 15 million to replay, one run each: 16.5 s before, and 13.0 s after (df0ac2c). A second crash within the next 16 million entries then replays up to 26 million.

**Not done.** Checkpoints every 5 million entries would save about 4 s and double what snapshots write. Loading is one thread that reads,
verifies and inserts by turns; reading ahead on another might save 2 s. A replay is bound by the applying thread, at 430 ns an entry when the machine was busy.

## Memory

One replica with a million accounts, taking full batches, held 817 MiB at 83 million entries, against a limit of 792. Much of it
was in some forty heaps, one for each thread, that glibc had grown and kept. Side by side for 90 s, at a load average of 77:

| | Entries | Peak, MiB | Processor time for each, µs |
|---|---|---|---|
| As it was | 57 million | 638 | 1.57 |
| Four heaps | 52 million | 578 | 1.61 |
| One heap | 46 million | 507 | 1.71 |
| Anything over 1.5 MB mapped by itself | 56 million | 611 | 1.60 |
| Anything over 128 KiB | 47 million | 513 | 2.21 |

The settings that save the most make live threads share a lock with merges, or fault in every buffer. We chose instead to trim the heaps, only above
420 MiB and only after a twentieth's growth, so that a replica in a steady state is left alone. With that, applying stops at three unwritten
chapters instead of four, and the cache is 32 MiB instead of 64 (76c2a57). Together: 679 MiB at 85 million entries, beside the 817. We did not measure
the three apart, nor the pause that a trim causes.

Reading the cache for this, we found that a block which was read again and again kept alive the whole batch that it had come in. It is now copied when it is promoted.

**That was not enough.** One run of 400 million IDs had ended 1 MiB under its limit, and two more, on eight shared cores, went over: 1,431 MiB against 1,399, and 1,216 against 1,170 at 281 million.
Logging each trim showed that a twentieth's slack and a look every 200 ms let 60 to 160 MiB of garbage gather, and that a trim takes 20 to 70 ms. So it was too rare where memory is short,
and needless where it is not. The trimmer now knows the allowance. It does nothing until a replica is within 180 MiB of that, and then looks every 40 ms. While a merge of 64 chapters
builds its filter, applying also stops one chapter sooner (a54fbd9).

| One replica, flat out, on | Entries | Peak, MiB | Limit |
|---|---|---|---|
| Eight shared cores, with the new trimmer only | 401 million | 1,358; but 1,168 when the limit was 1,172 | 1,398 |
| Eight, with both changes | 401 million | **1,413** | 1,398 |
| The same again | 291 million | 1,090 | 1,189 |
| Five shared cores | 161 million | 879 | 941 |
| Ten, on a quieter machine (20e6129) | 401 million | 1,287 | 1,399 |

So it is better, and **not certain**: the second row is 1% over. I had guessed that unwritten chapters make the peak, and that row says otherwise. So I logged what was in use at each trim,
with one replica and its load on five cores, at 1.5 to 2.6 million a second. The worst moment is always the end of a merge of 64 chapters. At one such, of 1,181 MiB, the filters were 512, the one being built about 110, the accounts
and other large tables about 130, and everything else in use 256. The last 170 were garbage: a trim and its rest take a tenth of a second, and that much is allocated meanwhile.

| Pairs side by side, once each | Peak MiB, after the second large merge | After the third |
|---|---|---|
| *The limit at that moment* | *989* | *1,133* |
| **As it is** | 1,046 | 1,181 |
| Without stopping a chapter sooner | 1,072 | 1,208 |
| mimalloc with no huge pages and no trimmer, giving memory back after 100 ms | 1,045 | 1,128, with the merge perhaps unfinished |
| The same after 10 ms | 978 | 1,074, likewise |

Stopping a chapter sooner is worth 26 MiB, and stays. Another allocator is no cure. As they come, mimalloc and jemalloc held 1,075 and 971 MiB at 151 million entries, where we hold 830. Mimalloc's huge pages also took the worst
p99 at 150,000 a second from 9 or 10 ms to 22 and 29. Without them it matched glibc there, in 55 MiB less, but that setting takes huge pages from the accounts and the filters too. Giving back
after 10 ms did keep within the limit, at about a tenth less speed. These were temporary switches, and were not committed.

Looking every 5 ms and not every 40 helps a little, and was kept. With three replicas side by side, the worst excess over the limit was 55 and 33 MiB, against 76.

**So with few accounts, flat out on few cores, a replica still passes its limit by up to 5% for a moment.** With 40 million accounts it has over a gigabyte to spare. The cure would be for a merge
to free its inputs' filters as it goes, since both are cut into shards by key. That is not built.
