# A review of IDs, receipts, denials, feeds and stores

A model that wrote none of the fixes for G1, G4, G5, G6 and G8 read them at 64e3faa0, and tried other inputs. Unless a row says otherwise, it used six real
replicas on one machine, with no load but the payments that move the window.

| Kind | Tried | Result |
|---|---|---|
| G1 | 13 kinds of ID: versions 1 and 4, very small and large numbers, a wrong variant, and version 7 from 1970 to the year 9000. Each went with and without `created_at` through `pay`, and through JSON as a payment, a chain, a hold with its post, and a refusal that was later funded. They were sent again after two moves of the window, a restart, a rebuild of each replica and two restores, with pruning on | None was paid twice at level 4 |
| G1 | The same IDs through `pay` on a ledger that bd276b04 founded, before and after the raise | [G20](../bugs/G20.md), fixed. [G21](../bugs/G21.md) is open |
| G1 | `hold`, `post` and `return` run again after the window, and five kinds of ID through Python | Each ran once |
| G1 | `lookup` after a refused repeat, and, by reading, after `AllowDates` | [G22](../bugs/G22.md) and [G23](../bugs/G23.md), fixed |
| G1 | The limit of undated IDs | An ID from the future was told to add a date, which cannot help. Fixed |
| G4 | The receipts of 26 entries: accounts, a control, refusals, a failed chain, a duplicate, holds, a post, a void, an expiry and returns | Only accepted payments, posts and returns verify. No data directory had a key |
| G5 | A denial with connections open and one replica paused. A serial number across a cold start with an empty disk, and a restore. One replica's file in UTF-16, with CR line ends, or with a typo | No denied payment ran |
| G6 | The payee's feed, look-ups and receipts for a refused payment, hold, return and chain, and three refused openings | Nothing leaked |
| G8 | The reading of S3's answers and of unreadable objects, by reading only. A copy of a store, in the simulator | [G24](../bugs/G24.md), fixed |

## Is less checked before pruning?

It was, where replicas reach different copies of one store (G24). Now each byte that a replica deletes has just been downloaded from the very store that it uses, and checked by hash.
That is one download in place of six, so damage that shows in only some reads is less likely to be seen. The later first scrub changes nothing here: pruning never waited for it,
and the delay is unchanged unless `--scrub-period` is over a day.

## Seen and left

- A running replica whose deny list is in Windows-1252, or in UTF-16 with no mark, takes none of its lines. The status names the cause, and the bank pays until the file is mended.
- At the limit of undated IDs, the dated members of a refused chain use up their IDs, so the chain needs new ones.
- On an upgraded ledger, the cost of a search over part of the history is estimated as if the history began in 1970. A long search can then time out instead of being refused at once. This was only read.

The Java client was only read.
