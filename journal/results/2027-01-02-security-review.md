# Security review: one hostile bank, 2 January 2027

A reviewer who had not written the code attacked commit `7cfc409` with one bank's certificate. The first pass used only the documents
and the JSON API. The second also read the code of returns, caps, cycles, enquiries, the ID window and old reads.

The target was one replica on loopback, with TLS, a directory as its archive, and `--geometry tiny --keep 0s --id-window 3s,200`. No replica
failed during the attacks, and the loads were short. So this says nothing about fail-overs, or about latency under attack.

## What did not hold

| Finding | How it was shown | Now |
|---|---|---|
| A bank that knew the client ID of the operator's first request could forge a return. The README has an example with a fixed ID. The documents called this harmless, but a forged return also counts toward the total of any payment that it names, and so can keep the real payee from returning that payment | On three real replicas, bank 1's return of bank 2's payment to bank 3 was accepted | Fixed. The key comes from 32 random bytes that the primary logs |
| One bank could occupy all eight jobs for old reads. A search of all history for one ID counts as a small read, and is never cancelled | In the simulator, with slow buckets, another bank's old read got `UNAVAILABLE` | Fixed for up to three banks. Four can still do it |
| The reference `a;=1+1` was exported unchanged. A spreadsheet that splits at semicolons would read the second part as a formula | In the exported file. No spreadsheet was run | Fixed |
| Unicode's controls of text direction and its line separator were printed unchanged, except by `mendlog log` | In the exported file | Fixed |
| A bank can open any unused account number, and is then paid what others send there | Bank 2's payment to account 777 was refused. Bank 1 opened 777, and the next payment was accepted | Documented. The limit `own-accounts` can prevent it |
| That bank can then look up the earlier, refused payment by its ID. It is also shown the operator's attempt to open the number for another bank, with the overdraft limit | By look-up, and in its feed | Documented |
| One transfer dated 59 minutes ahead keeps entries in the ID window for that much longer, permanently | The horizon stayed at 0 with a window of 3 s, while 72,803 entries were pruned | Documented |
| `GetStatus` shows a bank the archive's addresses and the free disk space | By calling it | Documented |

[docs/security.md](../../docs/security.md#what-is-not-defended) lists those that remain.

## What held

| Attempt | Result |
|---|---|
| Pay from another bank's account, or send a control | `NOT_PERMITTED`, `PERMISSION_DENIED` |
| Open an account for another bank, with an overdraft, or in a new currency | `NOT_PERMITTED` |
| Pass the cap directly, through a second account, beside a hold, or in a chain that voids the hold | `NET_DEBIT_CAP_EXCEEDED`. The failed chain left the position unchanged |
| Post a hold on a frozen account, as either bank | Refused |
| Return too much, at once or in parts, before or after the payment left the ID window | `RETURN_EXCEEDS_ORIGINAL` |
| Change an original's ID, position, time, amount or either account, or reverse the accounts | `ORIGINAL_NOT_FOUND` |
| Get the original of another bank's payment, or of a return | `NOT_FOUND` |
| Send a dated payment, one dated 4 s ahead, and an open hold again and again while the horizon passed them | `DUPLICATE_ID`, and then `TOO_OLD` for the payments. None ran twice. An undated payment did, as documented |
| Retry a request after it was pruned, use a skipped number, or use another bank's client ID | The first answer; `ALREADY_EXISTS`; a separate request |
| Read another bank's position, cycle, holds or statement, or page from its account | Denied, or the same answer as for an account that does not exist |
| Fetch the console and `/metrics` on the client port | 403 |
| JSON with 200,000 brackets, repeated fields, numbers out of range or a lone surrogate | 400 |
| 19,222 random reads and writes with boundary values, 6,275 old reads in all | No crash, no call over 1 s, and none showed a marked payment between other banks |

## The test `reconnect_flood`

It failed now and then on an overloaded machine, and the test was at fault. It waited for a refusal, which needs over 50 handshakes a second.
On one core, it passed in 0.6 s alone and in 7.8 s beside 12 busy loops. Beside 40 it gave up after 60 s, with no refusal.

The test now also accepts a bank that has stayed within the documented rate for ten seconds. It passed three times in three beside 40 busy loops, and
still fails when the limit is removed. A unit test with a fixed clock checks the refusal and its metric.
