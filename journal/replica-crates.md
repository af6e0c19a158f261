# Splitting the replica's lower layers into crates

## The problem

Issue 38 asks for `replica` to be under 30,000 lines. Moving `datadir` and `offline` out had met that, and the round's
features then grew it to 38,575 lines without tests (41,748 with them). Its modules had no import cycles, but only a script
said so, and nothing said which module was above which. Every change to any of them also recompiled all of them.

## The options

The import graph, from the bottom, with lines without tests:

| Layer | Lines | Uses |
|---|--:|---|
| Settings, calls, messages, jobs, status and `Context` | 4,500 | Nothing in the crate |
| `cluster` | 3,100 | The first layer |
| `log`, `repair` and the superblock's writer | 4,400 | Those, but only `Peers` and `FailureDetector` from `cluster` |
| `apply` | 3,200 | All of those |
| `archive` | 6,600 | All of those, including `Applier` and `CheckpointSet` |
| `request`, `fencing`, `members` and the owners | 16,800 | Everything |

| Option | Verdict |
|---|---|
| The wire messages alone | 1,000 lines, and they name `Rejection`, `Role` and `ArchiveConfig`. Each would have had to be cut from its file |
| The archiver alone | The largest part with one job, and the first guess. But it sits on top of `apply` and `log`, so all four layers below it must go first. It reads the state machine's checkpoints directly, so its boundary is wide |
| One crate for all the lower layers | It meets the count, and has no job that can be named |
| **`boundary`, `cluster` and `replication`** | Chosen. The compiler now enforces that failure detection cannot read the log, and that the log and its repair cannot reach the replica's state machine or its queues of calls |

## How it was moved

Eight others were about to edit these files. Each crate's root imports the modules below it under their old names, so
`crate::message::Body` still resolves, and the files changed only in visibility. `Blocked` left `permits.rs`, because the status
names it; `Permits`, which decides, stayed.

## What it costs

- Items that were `pub(crate)` are `pub` if a crate above uses them. Hosts depend only on `mendlog-replica`, which exports the
  same names as before. But the fields of `Message`, `Job`, `Write` and `Done`, and the derived timeouts of `Tuning`, are now visible to a host.
- Calls between the layers cross crates. Release builds use thin LTO, which inlines across them.

## The result

At the end of the round, with issue 43's additions, `replica` has 26,994 lines without tests, and 29,320 with them. Its root has 312.
The move left the simulator's digest for seeds 1 to 12 as it was, 291eeb2ac12bd2cb. Its effect on speed was not measured.
