# The archive's runbooks, followed literally

A reader who had not written them followed [docs/archive.md](../../docs/archive.md) with six real processes on one very busy machine. It used a debug build of be5ba2d1,
mutual TLS, a `--config` file for each replica, `--geometry tiny`, and directories as stores.

| Runbook | Result |
|---|---|
| Add two stores to a running cluster, one replica at a time, and prune | As written |
| `archive verify`, with `--replay` and with `--from` | As written |
| A lost index, and `archive repair` | Repaired. `verify` had also called the index's log blocks damaged, which the page now says |
| Lost entries: put them back, or `accept-loss` | As written, once a read had found the loss. `mendlog scrub` did not find it within a minute. Until the loss was accepted, `mendlog log` blamed a slow archive first, and then quoted the status |
| Two URLs for one store | `duplicate`, and payments went on |
| Old disks, and back to the current ones | **One payment was taken before the halt:** [B72](../bugs/B72.md). The way back worked |
| A copy wrote the entries: restart one at a time, and replace the store | As written |
| Two logs, and `--branch` | Both were listed. With two forks it asks for a second `--branch`, which the page now says. No such restore was carried out |
| Restoring, steps 1 to 7, from three disks, starting machine by machine | Nothing was lost. An empty replica refused step 4 until the operator's certificate was given, so step 1 now says to stop those |
| Step 5 with too many empty directories | No view formed, and the way out worked |
| Strangers at the old addresses | A web server refused nothing, and a black hole cost ten seconds. A silent port refused, and was named |
| A rehearsal to a time, beside the live cluster | As written |
| A mistaken restore to a position, and undoing it | `--yes` refused. After `--stop-old-cluster`, all six stopped, and `start` and `recover` refused them. Undoing it lost nothing |
| Another size and name, from the archive alone | The directories were made. They were not started |
| Without an archive, on several machines | As written |
| `mendlog demo` | Passed, with 20,104 payments |

Not followed: the systemd steps, `runuser`, S3 keys and read-only keys, a rehearsal with `--history recent`, the prompt, what the banks must do, and giving a store to a
cluster that was salvaged without one.

## The runbooks that were new or not followed

Another reader followed these with six real processes, mutual TLS, `--config` files, `--geometry tiny` and directories as stores. Every command ran as an unprivileged user,
most through `runuser`. The rows for two sites, the banks and the later store used 6af1c424, and the others a debug build of 40740dae.

| Runbook | Result |
|---|---|
| `archive identify` with both stores, a wrong geometry, and correcting a mistake | As written. With a lagging store alone, 6af1c424 then planned a short restore: [B96](../bugs/B96.md) |
| `--yes` with unread history, and `--allow-unread-history` | As written, with the limit lowered by its flag for tests |
| Another size, from the archive alone | Three replicas started, had the right balance, and took a payment |
| Step 4 killed during its check of a damaged store, and run again beside the new cluster | As written. `archive verify` failed before, and passed afterwards |
| A rehearsal with `--history recent` and a read-only mount, beside the live cluster | As written, once `start` had the ledger's `--geometry`, which its error names |
| A different log in each of two stores: a rehearsal of each, `--branch` at the prompt, and new stores | As written. The real payments were kept |
| Two sites that each restored from one store | Both stopped. The restore from one site's disks kept its payments, and warned of the other's |
| A bank's cursor and a payment that were given up | The feed named the position to resume from, and the payment that was sent twice was paid once |
| A store that is given to a cluster that was salvaged without one | It stopped, `restore` named the number, and undoing the other restore lost nothing |

Not followed: the systemd steps and S3 keys, which need systemd and a real store.
