# 900 banks through a lossy restore

`testing/scale/restore.py` ran six replicas with TLS and one archive store. The store failed under load, every disk was destroyed, and the ledger was restored from the store.
809 banks took [the three steps](../restore-order.md) at once, 90 took them a minute later, and one only resent. Stale queues of the banks, the operator and the payees retried every lost failure, naming the new incarnation.

**In both runs no invoice was paid twice, and every bank that took the steps had books that matched the log.** The operator typed five commands after `open`: two imports, two marks and `limits show`.

**This was a debug build, on a shared machine** of 32 cores with a load of 30 to 80. The times say little about production.

| | 0c580ed8 | A build from just before the rule was merged |
|---|---|---|
| Entries lost | About 22,500, in 9.9 s | About 20,900, in 6.3 s |
| Failures cancelled; holds voided again; transfers sent again | 7,323; 1,977; 20,001 | 7,556; 2,169; 21,755 |
| Requests that waited | 1,530 | 2,562 |
| Invoices paid | 44,133 | 78,156 |
| **All payments stopped,** from the loss to the opening | 6.3 s | 8.5 s |
| The first new payment, after the opening | 0.5 s | 0.3 s |
| The operator's steps | 1.3 s | 1.2 s |

In seconds after the opening, for half of the banks, 90% and the last:

| | 0c580ed8 | The earlier build |
|---|---|---|
| First new payment with a dated ID, prompt banks | 12.8, 23.1, 27.0 | 11.7, 19.1, 22.8 |
| The same, late banks | 12.2, 21.8, 23.9 | 11.6, 18.7, 20.0 |
| Prompt banks had finished the steps | 12.9, 23.1, 27.8 | 11.8, 19.1, 23.1 |
| First new payment with an undated ID, prompt banks | 39.6, 58.2, 66.5 | 30.8, 45.3, 50.7 |
| The same, late banks, which began at 60.0 | 70.8, 75.2, 75.8 | 65.5, 67.2, 67.5 |

The spread is mostly the script's: one Python process serves the banks in turn on twelve threads, and a bank with undated IDs pays again only on its next turn after the steps.
Late banks with dated IDs resumed as soon as prompt ones, as did the bank that never marked itself. That bank's resends still waited at the end, with a message that named its own mark.

**The check can fail.** With `--skip-cancelling` and 20 banks, 121 of 6,726 invoices were paid twice.

**Not covered:** an unproven tail or an undo at this size, where new payments wait too; firm holds; and the time that people take to decide on a restore.
