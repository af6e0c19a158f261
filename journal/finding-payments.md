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

FIGURES

## Balances at a moment

`export --at` is the export of a cycle with no entries in it. It lists the present balances and undoes the log since, or adds up the log before
if that is shorter. Reading a checkpoint from the archive would be quicker for a moment that is long past, but it needs the stores' credentials, and
memory for a whole ledger. It was not built.
