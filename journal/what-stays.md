# The losses that stay, and the promises that 0.6.0 weakened

An independent review listed every known way to lose a payment or answer wrongly, and 27 places where 0.6.0 promised less than 0.5.0. A loss may stay only with two histories that give whoever decides the same input,
of which the first must be served. This page gives that pair for each, or says that there is none. The pairs are arguments, and were not run unless a test is named.

## Two histories

| Bug | Must be served | Loses or doubles a payment | Who sees the same, and why |
|---|---|---|---|
| K19 | Every disk burns after an idle second | They burn just after a payment | The plan: [the stores have the same objects](fault-model.md#a-payment-that-reached-no-store-k19) |
| K110 | A power cut, with a replica down | The holders of a later payment are down or rolled back, with their state directories if they have any | The replicas: [the same disks and stores](fault-model.md#old-disks-that-nothing-remembers-k110) |
| K9 | A power cut at moment T | Later payments reached the store. The machines, and the store at its own URL, are put back to T | The replicas: every byte is from T. A backup at another URL is refused, and so are old data disks on machines with watermarks |
| K10 | A cluster of one that has had no archive is given its first store, and restarts | It was given that store earlier, and paid. The machines are rolled back to before that, and the store's mount point is bare | The replicas: a log that records no store, and an empty directory. See below |
| K12 | Four voters start after a power cut | They were retired, and are rolled back whole. Their successors are out of reach, and there is no archive | The replicas: every byte is from before the retirement. An anchor would list other machines, and a store would have later entries |
| K20 | Four machines serve with a site down | Two of the four are images | The replicas: [the same bytes and birth times](one-machine.md#what-nothing-can-tell-apart) |
| K13 | A cluster with no founding files and no archive moves to new machines | Those machines are given another ledger's disks | The replicas: nothing outside the disks names a ledger. See below |
| K11 | Standbys were seated, and the old voters are down | A copy seated them, and its disks are mounted on the real standbys | The standbys: the same disks, and no machine IDs. See below |
| K3, A30 | Directories with no founding files start again, or three of them were rolled back | Copies of them start, or one disk is a clone's | The replicas: [nothing outside the directories is kept](one-machine.md#what-nothing-can-tell-apart). See below |
| K14 | The old machines have burnt. Or, for them, the stores are down | They run, cut off, and the operator says `--gone` | [The plan, and the old cluster](bugs/K14.md) |
| K202 | A store was destroyed, and the operator says `--gone` | It is out of reach, and has later payments | The plan: the same sources, the same error from that store, and the same word |
| K15 | Nobody else has restored | Somebody has, from copies, and wrote to none of these sources | [The plan](bugs/K15.md) |
| K203 | Nothing happened while the cluster was off | It was restored elsewhere, and the anchor was then put back | The old machines: [the same objects](fault-model.md#an-anchor-that-is-put-back) |
| K204 | A first founding | A ledger has lived and lost every machine and store, and the operator's directory is from before `found` | The command and the machines: empty disks and stores, and the directory that `init` wrote |
| K29 | No restore has happened | One has lost the payment | An offline verifier: the same receipt and list of keys |
| W89 | Four members signed while they had their seats | Somebody signed later with their discarded keys | [The verifier](limits-of-knowledge.md#a-receipt-that-only-retired-keys-have-signed). It refuses both, so no money is lost |
| S106 | The file's last run refused the line | A later run, which no source of the restore has, changed that | `import`: [the same file and ledger](bugs/S106.md) |
| K24, W149 | A new random ID is sent with today's date | It was paid under an earlier date, and has left the window | The state machine, which has forgotten it as its sender asked. The archive could tell, so this is a chosen limit |

## What was tried for those that were called fixable

**K13: have `found` save the founding, and `init` give it to later machines.** It was not built, because default settings no longer reach the bug. A disk names its machine, so new machines stop on the disks of any cluster that had state directories:
`new_machines_stop_on_the_disks_of_a_cluster_that_has_run_elsewhere`. Disks with no such table are an `--insecure` trial's under the same cluster name, and a replica exits on those when its stores hold another ledger.
What is left needs such disks *and* no used archive. Copying the founding file to new machines, as the manual says, closes that too.

**K11: keep the member's own seat in its state directory.** With state directories, a copy's disks stop on the real standbys, by the same test. If the copy ran on those very machines, their directories would have the copy's seats too.
Without state directories there is nowhere to keep it. So it tells no further histories apart.

**A30 and K3: demand `--founding-file` off loopback.** That refuses the setting, and tells no histories apart. It would stop every such cluster of 0.6.0 at its upgrade, and the copies that were shown ran on loopback, where it would not apply.
[A default directory](known-by-addresses.md) was rejected before. They stay, for clusters that turn TLS off and give no founding file.

**K10: let only a command make a store new.** A store that a replica has used is [no longer made again](bugs/S670.md). For disks that are older than the archive, a cold start [now waits](bugs/K10.md) for the operator's word on an empty first store.
A cluster of one is exempt, since the wait would stop every one that adds an archive as the manual says.

K206, in which a plan does not list a second log in old history, was not examined. It has no such pair, since `archive verify` finds it.

## The 27 weakenings

| | What 0.6.0 took back | Now |
|---|---|---|
| 1 | Images of machines | Shown: K20 |
| 2 | Copies without TLS | Shown: K3 |
| 3 | Every holder is rolled back or destroyed | Shown: K110 and K19. [A clean stop no longer counts](bugs/K110.md) |
| 4 | A false `--gone` | Shown: K14 |
| 5 | An anchor that is put back, or falsely dropped | Shown: K203 and K202 |
| 7 | Two restores with no source in common | Shown: K15 |
| 8 | A second founding | Shown: K204 |
| 9 | An entry is safe in "every store", and not "a store" | **Restored:** [K201](bugs/K201.md). The start with a store down is [what it cost](every-store.md) |
| 10 | Three survivors cannot rebuild a member on a new machine | Shown. The old machine has burnt, or it is cut off and serves with two others and another such newcomer. The three see the same silence, and two majorities would pay |
| 11 | A second log in a store halts a running cluster | Shown. The other log is a copy's, or this cluster is the copy and the store has the real payments. It reads the same objects, and must not pay in the second |
| 12 | A cluster that stops during the upgrade to level 6 can wait | **Open.** It is a wait, which only ledgers of 0.5.0 meet |
| 13 | A stopped cluster cannot change every host name | Shown. The machines have moved, or images of them run in staging. Both have the same disks, IDs and new names. The operator's word could tell, and is now a recovery |
| 14 | Retries beside a lost entry | Shown [for a destroyed header](limits-of-knowledge.md#a-destroyed-header). **Open** otherwise: with no archive, a watermark could vouch for the earlier entries |
| 15 | A restore can lack five objects after a missing one | The lag is K19. The five objects are **open:** they are the price of overlapping uploads |
| 17 | Ledgers below level 5 must be migrated, and plans raise the level | **Open,** by choice. Their data still opens |
| 22 | K41, K45, K46 and W89 became limits | [Shown](limits-of-knowledge.md), but for K41, which is about transfer IDs |
| 23 | Small banks' wait has no bound | **Open:** S401 |
| 24 | A load may pass limits and backdate, and the operator may pass a freeze | **Open,** by choice. Those are what the two features are for, and only the operator can use them |
| 25 | History can go before `--keep`, and a plan skips a large checkpoint | **Open,** by choice. `--outage-room` and `--thorough` control them |
| 26 | Sentences that the manual dropped | **Restored** in [the reference](../docs/reference.md#corner-cases-of-the-guarantees): repair by entry, recomputed outcomes, history that is never called absent, documented errors, files that may be deleted, keys in logs, spellings of times, and merged calls. **Open:** "only a lost entry stops the cluster" (E73), reads on full disks (E116, E75) and "no failed call" under attack. The one on the operator and the ID window is about transfer IDs |
| 27 | Seven failures that were only listed | **Open** for as long as [the limitations](../docs/limitations.md) list each |

Numbers 6, 16 and 18 are about the banks' recipe after a restore, and 19 to 21 about transfer IDs. They belong with those changes, and are not judged here.
