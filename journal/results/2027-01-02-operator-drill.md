# An operator's first day

A reader who had not seen the code followed README.md, docs/, deploy/ and `--help`, and made mistakes on purpose. The cluster was six
processes on loopback, with TLS, a directory as the archive, and about ten entries. The old release was c1951b7, and the new builds were
75706d5 and 948b512.

The drill covered founding, two banks, a replaced disk, renewed and denied certificates, receipt keys, an upgrade with a rollback, the
raise, the old binary afterwards, a rehearsal, restores with and without disks, and a recovery. It did not cover systemd, separate
users or machines, S3, Prometheus, load, or killing any command part-way except a rehearsal, which resumed.

## Found

| Mistake or step | What happened | Change |
|---|---|---|
| A drill's `restore --replicas 1 --yes`, without `--rehearsal` | The running cluster stopped, with no warning. No page said how to get it back. `--salvage` with `--from-incarnation` lost nothing | It is a warning, so `--yes` is refused. "Undoing a restore" is new, and the replicas' error names it |
| Confirming a restore at the prompt while the old cluster runs | The restored log lacked a payment that was acknowledged and archived while the prompt waited. Only `--confirm` checked for that | The plan is made again after the prompt, and must be the same |
| One receipt key on two replicas | `receipt keys` succeeded. With its output appended, the banks' list verified no receipt, old or new | It prints nothing, and says why |
| A mistyped, empty store on three replicas | They uploaded the ledger there. The status showed two healthy stores, as if every replica had both | The status names the replicas that lack each store |
| `level raise 1` at level 2, to go back | It reported success | It is refused |
| `restore --confirm` on a second machine, before the first | A misleading error about `--replica` | The error says to confirm on the first machine |
| Surveying a disk again, as the runbook says | "File exists", with no advice | The error and the runbook say what to do |
| A malformed line in the deny list | The log said that the old list was kept, though the valid lines were applied | The message is corrected |
| Rolling back with `receipt-key` in the settings | The old release exits with 2 | Documented |
| Making a receipt key as documented | By reading: only root could read it. The same held for a restore's files and copied surveys | The commands are corrected |
| Starting the replicas after a restore or recovery of only three | No view formed, and the status pointed to other runbooks | Documented |
| Starting a rehearsal's copy with a writable archive | It added two objects to the archive. A later restore ignored them | Documented |

The pages also lacked the steps for admitting a bank and for starting a rehearsal's copy.

## Refused properly

`certs` twice, or with the wrong name or directory; `format` twice, or on a running replica; `start` on a directory that is in use or
holds other files; raising the level too early or too far; the old binary after the raise, on its own disk and on an empty one;
`status --wait` with too few addresses; a restore onto a used directory; `recover` on a running replica, another replica's disk, an absent
directory or a changed disk.

## Still possible

A restore with `--yes` or `--confirm`, and without `--rehearsal`, stops a running cluster. It gives no warning unless it has `--replicas 1`.
A later change made it refuse while the archive is still growing, but a cluster that is idle for three seconds is not noticed.
Only a read-only key for drills prevents that.
