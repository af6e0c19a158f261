# Checking ten minutes at the peak from outside

The black-box checker replays the whole log through a model, on one thread. Ten minutes at the peak are 90 million entries, and the machine
that checks them has 32 GiB. All figures here are single runs on a machine with a load average of 40 to 300, so only processor time is given.

## The replay

On a real log of 6.1 million entries, the replay took 63 s of one thread, and its heap grew by 1.85 GB. That extrapolates to 15 minutes and 27 GB,
before the record is counted. The profile showed three maps with a key for every transfer, and scans of all open holds and all accounts for each list.

| Option | |
|---|---|
| Replay only the checker's own accounts | Rejected. Nine tenths of the outcomes would go unchecked |
| Split the model by bank | Rejected. Chains, caps and cycles cross banks |
| Index the first use of each ID on all cores, ahead of the replay | Chosen. Almost every ID is used once, so the replay looks up only those that are used again |

With that, and with each bank's accounts and holds kept in lists of their own, the same log took 23 s. A synthetic log of 90 million entries took 243 s
of the replay's thread and 20.7 GB, under a soft limit of 20 GiB. Its ID window never moved, so it also kept a note of every request, which a real run does not.

## Showing that signed checkpoints agree

Leaves are salted with a secret, so an outsider cannot rebuild the tree from the log. Instead the recorder ends by asking for a proof from every tree
size that it saw to a larger one. Every tree is then a prefix of the largest. That takes about one proof for each second of the run.

## A restore that loses entries

A record cannot span such a restore, because its clients would go on from answers that were given up. So the record ends in the outage, and `restored`
compares it with what was kept. The consistency proof covers the older history, which is therefore not read again.

## A wrong guess

We expected a small S3 server to be enough for a rehearsal at 3,000 transfers a second. On the overloaded machine, one replica found a store unreachable 110 times in
twelve minutes. Almost no history was deleted, the 1 GB disks filled, and writes were refused for 181 s. That is the documented behaviour, and no answer was wrong, but the
verdicts *serving* and *convergent* failed. The server sent objects in pieces of 4 KiB and walked the whole bucket for each listing. A run with an archive needs a store that has
capacity to spare for the checker's reads of old history.
