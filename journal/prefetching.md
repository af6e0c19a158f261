# Which cache to prefetch into

**The problem.** A profile of applying showed loads that waited for lines which had been prefetched sixteen entries earlier, about 4 µs before.
All figures here are quick profiles on a shared virtual machine, an AMD EPYC with AVX-512.

## The measurement

A C loop changed three random cache lines and then did 70 ns of arithmetic. It fetched the lines at least 48 ahead, in bursts of a given size, from memory in huge pages. These are ns for each round:

| Memory | Instruction | Bursts of 3 | 12 | 24 | 48 | 192 |
|---|---|--:|--:|--:|--:|--:|
| 128 MB | `prefetcht0` | 85 | 84 | 152 | 165 | 184 |
| | `prefetchw` | 85 | 85 | 158 | 174 | 187 |
| | A plain load | 277 | 141 | 122 | 115 | 109 |
| | **`prefetcht2`** | 83 | 86 | **87** | **87** | **89** |
| 2 GB | `prefetcht0` | 271 | 209 | 194 | 190 | 189 |
| | **`prefetcht2`** | 243 | 185 | 178 | 180 | 179 |

- **A burst of more than about 16 prefetches into the first level seems mostly to be dropped.** There were no hardware counters, so that is an inference from the times. The ledger's bursts had up to 64.
- **In 2 GB the page tables are the limit,** even with huge pages in the guest. Walks overlap only if the prefetches are close together, as [an earlier page](accounts-in-memory.md) found.
- In 4 KiB pages, one line in 256 MB cost 50 to 120 ns, against 2 to 30 in huge pages.

## The decision

Every prefetch for reading now goes to the second level (`prefetcht1`), and bursts stay. By itself that took resolving from 570 to 473 ns an entry, and applying from 527 to 455, in the state machine's benchmark.
It was not measured on an Intel or an ARM processor.

## Wrong guesses

- **That bursts were the fault.** A first loop showed spread prefetches hidden wholly behind other work, and bursts not at all. I rebuilt the lookahead with windows of four entries, and it then spent 50 ns an entry on page tables.
- **That the window's size mattered.** With the addresses gathered first, windows of 8 and 16 took 478 and 471 ns.
