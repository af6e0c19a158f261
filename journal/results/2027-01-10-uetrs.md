# Version 4 IDs through many windows

`make soak-uetrs` is meant to send 100 million payments through 100 windows. **It has not yet been run to its end.** This run was stopped
after 21 windows and 14.7 million payments, because the machine was needed for CI.

It had three replicas with TLS, the default limits, the small geometry, and 900 banks of skewed sizes that sent 700,000 payments in each window.
Every payment had a version 4 ID and was [named by its date](../named-by-date.md). The build was the optimized debug one, from the `ids` branch
near a8741d62, and the data was in memory. It had three cores of a machine whose load average reached 350, and shared them with simulator seeds.

In those windows no payment was refused, no repeat was paid, and the balances were right after each.

| Mean | Windows 6 to 10 | Windows 17 to 21 | Change |
|---|---|---|---|
| Disk, without the archive | 222 MiB | 213 MiB | -4% |
| Resident memory | 344 MiB | 371 MiB | +8% |
| Index memory | 4.6 MiB | 4.4 MiB | -4% |
| Restart, by the clock | 388 ms | 444 ms | +14% |
| Restart, processor time | 272 ms | 332 ms | +22% |

Disk use and the index are flat. **The run does not show that memory and restart time are.** Memory was highest in the last two windows, at 397 and 393 MiB.
Restarts varied from 305 to 614 ms in the last five, and their mean is beyond the tenth that the test allows. The load may explain that; a quiet run must show it.

## A first attempt

At first all 900 banks repeated an old payment in every window. Memory rose from 448 MiB in windows 6 to 10 to between 550 and 575 MiB by window 17, where the run was stopped.
A replica then had about 825 threads, since the simultaneous searches of the archive had filled the pool for old reads. The workload was changed, so that one bank
in thirty makes such a repeat in each window. The server was not changed then.

Since then the first load is back, and every bank also repeats its oldest payment in every window. The threads had two causes. Each of up to 208 old reads could add 32 helpers, to a total of 512, although a directory store runs only 32 calls at once.
Callers' reads now share 32 helpers for a directory, and 128 for S3. And each search began an hour before the payment's date and covered four hours, which in this run was the whole archive. It now looks within a second of the date first, and then within a minute.
