# A bank's share of holds, IDs, dates and disk

**The problem.** Within the built-in limits, one bank could take the whole budget of undated IDs, fill the disks, or lengthen the ID window for good, and ten could take all holds ([K49](bugs/K49.md), [U39](bugs/U39.md)).
A default must stop no honest bank. There are 900, and the busiest sends four fifths of the traffic: 48,000 transfers a second on average, 120,000 at the peak, and 800,000 in the benchmarks. So no fixed rate tells a flood from that bank.
All the figures here are calculated, or come from the unit tests' models. None was measured on a real cluster.

## Holds

A bank may open a hold while the total has room for *k* times the holds that it has. Each hostile bank in turn takes all that it can, from a total of 20 million.

| Rule | An eleventh bank gets | Banks needed to leave only the reserves | No bank below 2 million is refused until the total has |
|---|--:|--:|--:|
| Fixed limits, as before | 10,000 | 10 | 20 million |
| *k* = 1 | 500,000 | 16 | 18 million |
| ***k* = 2** | **590,000** | **20** | **16 million** |
| *k* = 8 | 690,000 | 46 | 4 million |

The busiest bank opens 48,000 holds a second, so 590,000 last it twelve seconds. A larger reserve would cost memory for all 900 banks. An `open-holds` that the operator has set replaces the share, since it says what that bank may have.

## Undated IDs

These are never given back, so honest use exhausts the budget too, and a share of the free room only moves that day. A bank gets four fifths of the total, which the busiest bank reaches on the day that the total does.
The others then have 400 million, where they had their reserves. Two hostile banks can still take it all. The operator has no share, because without TLS every caller is the operator.

## Dates

| Option | Why not |
|---|---|
| One latest date beside the longest lead, as `AllowDates` has | Any clock that is always 5 ms fast keeps that date current, and with it the hour |
| The same, for leads over a second only | Likewise with one clock of 900 that is 2 s fast |
| The latest date of each epoch | Exact, but the ledger does not know where epochs end, and their tables' format would change |
| **A latest date for each power of two** | Chosen. It is twelve numbers, and overstates a lead by at most its own length |

The raise to level 7 moves an existing lead into its class, so a window that is already long recovers.

## Disk

| Option | Why not |
|---|---|
| A lower default rate | The busiest honest bank writes 78 MB a second in the benchmarks, which fills 2 TB in seven hours |
| A daily budget of bytes | A day at the peak is 1.4 TB, and the budget would have to allow that |
| Bounding the ID window by the disk | It does not count attachments, and the lowest replica's bound applies, so one crowded disk would stop the busiest bank |
| **Refusing a bank whose bytes are eight times the free room** | Chosen. It is the ID window's rule, and refuses nobody while the archive keeps up |

Only what cannot be deleted counts: a bank's history while the archive is two epochs behind or absent, and its part of the index beyond 16 billion entries. A flood then leaves a ninth of the free room, which the planned load takes over five hours to use.

The first draft compared a bank with the primary's free room alone. If another program filled that one disk, the busiest bank would have been refused for hours, while the small ones slowly used the rest. Before, the disk filled and another replica led.
So the rule applies only while this view's entries explain the loss of room.

The counts are not replicated, because that would have put bytes into the ledger's state. A new primary starts them again, so a flood that outlasts a failover takes eight ninths of what is left.
