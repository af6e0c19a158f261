# One planner for `recover` and `restore`

**The problem (H4, H5).** The two commands each chose a log, and each then ran its own checks for what that choice might lose. Every review found
another source that one of them did not look at, and every fix added a refusal and a flag to skip it. They had grown to 10,359 lines, and eleven more
ways to lose or fork a ledger silently were shown on real processes.

They are now one planner with two outputs, in 8,500 lines. It only proposes a log. An independent checker, of another 1,900 lines, lists what the sources
hold beside that log, and the list is the plan. So **the two together are no smaller than what they replaced,** though the checker also serves `open` and
`archive verify`. [The design](../docs/design/disaster-recovery.md) describes what was built. The options below were reasoned about, and not built.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| Keep recovery in place? | Yes, as a second output of the same plan | Restoring only: it copies the ledger, and needs a second set of disks |
| Two committed logs | Refuse, and have the operator name one with `--branch` | The longer or the later: a copy of the cluster wins either contest |
| Entries that only a store has | `recover` keeps them | Refusing, as before: the flag that overrode it lost them |
| A saved survey | Carries the end of its log, but is no witness and does not show that its replica has stopped | A time limit: a replica can acknowledge a payment within any limit |
| A store that was not read | Must be named with `--gone` | A warning: a script does not read it |
| A disk that was not read | Is on the list. It must be named only if fewer than four replicas are shown to have stopped | Naming each: every restore from the archive would name all six, which teaches operators to |
| `--yes` | Only with four witnesses, nothing given up, and every store or every disk read | Three witnesses: one may be a snapshot |
| A recovery that loses nothing | Logs `Restored`, and supersedes the old cluster, like any other | A silent one: it let two ledgers run. The price is that feeds must give their incarnation |

## Wrong guesses

The old tools' tests were kept as the specification. They, and the simulated operator who slips, found each of these in the new code.

- **Any intact block in an overflow area can extend the log.** Only one that its replica vouched for can. The others may be a deposed primary's.
- **A longer tail of an earlier view is always safe to keep.** Beside enough witnesses it may be a copy's.
- **The furthest commit point is the best place to start.** A full disk may have vouched for a commit whose blocks are all gone.
- **A hole does not matter if the target is before it.** The log before a hole is not tied to the one after it by any hash.
- **A hole that appears between planning and confirming is harmless.** It may be in the kept log.
- **A disk that is locked has stopped.** That says nothing if it is from before an earlier restore.
- **The kept log names all the stores.** If the operator keeps a copy's log, the real one may name more, so those are required too.

## What it cannot know

A snapshot of a disk looks like the disk. If it is given while the real replica runs, cut off from the stores and from this machine, it counts as
stopped and as a witness. That is why a plan says that it "keeps all that these sources hold", and never that nothing is lost.

The time to plan from a year's archive has not been measured.
