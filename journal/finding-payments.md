# Finding payments without an index

**The problem.** The only way to find a payment by its reference or amount was `mendlog log --json` and `grep`. In a trial that took 11 s for
4.6 million entries, or over three hours for a day at 60,000 a second. The aim was ten million entries a second, without slowing payments.

| Option | Verdict |
|---|---|
| An index of references and amounts | Each payment would write two more keys, to the disk that already limits the rate |
| A Bloom filter of references in each segment | About a byte for each entry, and work on the path of every payment. It helps only a search for a whole reference |
| A filter on `ReadLog` | A feed builds each entry with its outcome before anything can drop it, and its tail and shared chunks serve many readers the same pages |
| **A call that tests each entry in its block** | Chosen. Outcomes are read only for the entries that pass, and nothing is stored |

**The limit.** A search must read and hash every block, and then decode each entry. At about 35 bytes an entry, ten million a second is 350 MB a second
from the disks. So on volumes of 125 MB a second the disks are the limit, whatever the code does.

**A leak that the obvious design has.** Suppose that a bank's search tested every entry, and then dropped those that are not its own. A page that
stopped at its limit would then say where another bank's matching payment is, and a bank could find others' references and amounts by trial.
So a bank's search takes its positions from the bank index first, and tests only those. That also spares a small bank most of the blocks.

**Several calls at once.** Each call waits for a read index, which is a round trip between the sites. A call of 262,144 entries, one
after another with 20 ms between them, could not pass 13 million a second even if searching took no time. So the command cuts the range into slices,
and asks for six at once. A larger call would hold a scan job, and a slow disk, for longer.

**Quick profiles, on a shared machine.** Six replicas, the load and the command had 14 cores of a machine whose load average was about 50. The build had no LTO. These are
from `benchmarks/find.sh`, for the operator, over 9 to 12 million entries, and include the command's start.

| | Million entries a second |
|---|---|
| Data in memory: a whole reference, a part of one, an account, an amount | 25 to 27, 23 to 27, 27 to 29, and 18 to 35 |
| Data on one disk that other work also used | 4 to 9 |

The first loop ran over `flat_map`, which copied each parsed entry through memory: 16% of the time was in that adapter, and 7% in `memmove`. A loop for each block took the
replicas' processor time from 143 to 127 ns an entry, in one run each. Decoding is now 46% of it, and hashing 9%.

On that machine, at 10,000 payments a second, the p99 was 60 to 73 ms alone and 77 to 108 ms beside searches that ran back to back. At 50,000 it was 170 to 250 ms
alone, and 158 to 549 ms beside them. Such waits with no search show that the cores were short, and there the searched backups took cores from the others, which they would not on machines
of their own.

**On 32 EPYC cores that ran nothing else, the rate was met, but searches did slow payments.** This is one run of `benchmarks/find.sh` at f7f6749e, which takes each figure three times.
The log had 20 million entries, and the six replicas shared one disk. The cores that the host took were not recorded, and a bank's search was not timed.

| Search | Million entries a second |
|---|---|
| A whole reference | 34; 34; 37 |
| A part of one | 28; 28; 29 |
| An account | 32; 29; 30 |
| An amount | 30; 29; 29 |

| 50,000 payments a second, for 4 s | p50, ms | p99 |
|---|---|---|
| Alone | 11.4; 12.6; 9.2 | 21.5; 23.9; 21.6 |
| Beside searches that ran back to back | 21.1; 18.6; 12.0 | 39.7; 36.1; 31.4 |

The p99 rose by 45 to 85%. The run does not show whether the shared disk or the shared cores caused that.

## Balances at a moment

`export --at` is the export of a cycle with no entries in it. It lists the present balances and undoes the log since, or adds up the log before
if that is shorter. Reading a checkpoint from the archive would be quicker for a moment that is long past, but it needs the stores' credentials, and
memory for a whole ledger. It was not built.
