# Taking work off the commit's thread

**The problem.** Every stage of a commit passes through the driver's thread. It was 60 to 78% busy on the primary at 150,000 single
transfers a second, and 80% busy at 500,000 entries a second of the audit's `target`.

A quick profile of `peak`, with call stacks, over all six replicas. The data was in memory and the machine was busy, so only the shares mean much.

| On the driver's thread | Share |
|---|--:|
| The peers' sockets, with encoding and decoding | 23% |
| `Replica::poll`: requests, the log and the protocol | 18% |
| `Replica::poll`: all that no payment needs | 6% |
| Taking in calls, messages and results | 13% |
| Waking pools and client threads, and the table of open calls | 12% |
| Submitting writes, and checking files' names | 9% |
| Sleeping and waking | 8% |
| Small jobs, run inline | 6% |
