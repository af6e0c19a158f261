# Closing the books

## The problem

Listed under load, one currency's balances summed to 1,690,594, because each page of 1,000 has its own position. DuckDB dropped a column of `log --json`, since the first rows were all accounts.
A top-up counted as a payment, and so freed a bank's cap.

## Where the balances come from

| Option | Verdict |
|---|---|
| Replay the archive from a checkpoint | Touches no replica. But it needs an archive and its key, which also yields the key for returns, and an auditor has neither |
| Have each close store all balances | Work on the payments' path, and a copy of every account in each cycle |
| A statement for each account | One cold read for each of ten million accounts |
| **List the accounts, and undo the log back to the close** | Chosen. It needs no change to the server, and works with the auditor's key |

Each page says its position, so only the entries between the close and that position are undone. An early cycle of a long log is cheaper from the other end, so the command adds up the log before it if that is shorter.
A cycle in the middle of a long log is slow either way. Starting from the previous export would mend that, but then the command would have to trust and parse its own files.

Open holds are not in the closing balances. A post of part of a hold does not say how much it released, so they cannot be undone from the log alone.

## Speed

Quick profiles of `benchmarks/export.sh`, without LTO: six replicas and the export on 14 cores, data in memory, a million accounts in 900 banks, and about 4 million entries, of which a million open the accounts. One run each.

| Change | Parquet, s for a million entries | CSV |
|---|---|---|
| Three readers, and one thread that encodes | 2.04 | 3.57 |
| Workers look up the accounts and encode row groups, which are then spliced in order | 1.43 | 1.56 |
| The banks' accounts are listed side by side, with five readers | 0.79 | 1.10 |

The first guess was that encoding was the whole cost. A profile put a fifth of the time in cache misses on the accounts, and once that was spread out, the one list of a million accounts took up to half of the run.
A ledger whose accounts are nearly all one bank's still has that cost. `--follow` reads one stream and encodes on one thread.

The `parquet` crate is used without Arrow, and with Snappy only. That adds twelve small crates.

## Payments beside it

With 50,000 single payments a second and exports back to back, in two runs:

| The export | p99 of payments, ms | The export takes, s |
|---|---|---|
| None | 7.9, 8.7 | |
| Reads five backups | 9.3, 11.8 | 3.62 |
| **Reads two backups** | 9.7, 8.8 | 3.66 |

The export had six cores of its own. Two backups are as fast as five, and leave a majority that it never touches. When it shared the replicas' 14 cores and read five backups, p99 went from about 10 to 16 ms, so it now also lowers its own priority.

### On a real disk

Three alternating runs on a 32-core machine that ran nothing else, with `FILL=8s`, about 5 million entries, and everything on one disk. Each run measures payments twice.

| Build | Parquet, s | CSV, s | p99 alone, ms | p99 beside exports |
|---|---|---|---|---|
| ac56fd27: one list of accounts, and three readers over five backups | 6.57, 6.85, 6.78 | 7.34, 7.38, 7.27 | 9.1 to 10.2 | 11.0 to 12.7 |
| 9fe634c0: lists side by side, and six readers on two backups | 4.06, 4.19, 4.58 | 4.94, 5.34, 5.73 | 9.3 to 10.9 | **50, 33, 77, 55, 28, 23** |

So the faster build slowed payments' tail. Its p90 rose by only 1 to 2 ms, which points to one stall. The likely cause is the final flush of 190 MB on the replicas' disk: only the faster export finishes within the
five seconds that are measured, and the runs in memory had no such tail. The export now flushes each row group. **That cause is a guess, and the change was not measured.** The other suspect is three readers on each backup.

Two later sets of runs are known here only by their ranges. Before the flush of each row group: Parquet 0.80 to 0.92 s for a million entries, and CSV 0.97 to 1.15. At 976e67a4, while the host took two cores:
1.04 to 1.12 and 1.27 to 1.47, with a p99 of 19 to 24 ms alone and 31 to 41 ms beside exports. The manual has the second set.

## CSV that DuckDB reads unaided

DuckDB guesses types and quoting from the first 20,480 rows. So no number is ever null, and users' text always has an apostrophe, or a column of `007`s would become numbers and fail at the first word.
The first test passed by luck, since its file began with accounts, whose JSON has quotation marks. With 30,000 plain payments first, DuckDB chose no quoting and failed on the last row. Now all text is quoted.

## Exactly once, with `--follow`

Writing the file and then the cursor would let a crash rewrite a file that a loader has already taken. So the cursor moves first, and names the file that is still to be renamed.
The cursor also keeps the open cycle's sums, so each close is checked across restarts.

## Funding

It is a flag on an immediate transfer in the API, so released clients still see that money moved. In the log it is a kind of its own, and costs no byte.
Marking *accounts* as funding accounts was the other design. That needs state in every snapshot, and a bank could then get round its cap by paying into one.
A return of funding would count in the net figures, so there is none.

## Headroom

The status copies the capped positions if the ledger's lock is free, as it does the counts of holds. Reading them on the monitor's thread was rejected: that thread has a low priority, and would hold a lock that payments wait for.
