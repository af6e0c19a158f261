# Partial failures, and failovers

On d0c2bc51, a release build, on a 32-core virtual machine that ran nothing else.

| Case | Goal | Longest pause, ms | |
|---|---|---|---|
| `testing/gray/run.py failover-in-catch-up` | 500 ms | 252, 204, 202 | Met |
| The audit's `failover`, with 40 million accounts | 100 ms | 120, 150, 343 | **Missed** |
