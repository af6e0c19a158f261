# Testing that the real disk layer flushes

## The problem

A review planted bugs outside the protocol, and `cargo test` missed thirteen. Four were in the disk layer: it passed with no
`fdatasync` at all, with its errors ignored, with no flush of the directory, and with reads served from the page cache. The simulator
has a disk of its own, and the tests with real processes only killed them, which leaves their writes in the kernel.

## Options

Only the last was built, so the others are judged by what they can see and not by measurement.

| Where to interpose | What is wrong with it |
|---|---|
| A trait under `FileDisk` | It tests that we call our own wrapper. A new way of writing, such as `RWF_DSYNC`, must be trusted to be wrapped correctly |
| `LD_PRELOAD` | `rustix` makes system calls without the C library, so opens, renames and `pwritev2` would not be seen |
| `dm-log-writes`, a loop device or FUSE | The most faithful, but each needs privileges that a test run may not have |
| `ptrace` | It sees everything, but must follow every thread, and gets in the way of the tests that stop and kill replicas |
| Seccomp notifications | It needs Linux 5.5, and a little `unsafe` |

Seccomp was chosen. A filter belongs to a thread and is inherited, so the same model serves a `FileDisk` in the test's own process and six
real replicas, and neither the server nor the test cluster has a hook for it.

## The model

The real files stand for the page cache, and the supervisor keeps a copy of what has reached the medium. It models only what makes data
*durable*: `fsync`, `fdatasync`, `O_DSYNC` and `RWF_DSYNC`. So a way of writing that it does not know is lost in a power cut, and the test fails
instead of passing by accident. The supervisor makes each write itself. If the kernel made it, a write could still be under way during another thread's
flush, and be counted as flushed.

The seven tests together took 2.8 s on a busy machine. The real code passed them all at the first run. Six planted bugs fail them.

Writes on an io_uring were added later. The supervisor stops `io_uring_enter`, maps the caller's queue, and treats each entry as a `pwritev2`.
Such a write counts from its submission, so only a failing one can show that its completion was not awaited.

## What went wrong

- The bug with no `fdatasync` at all was first aimed at the test with real replicas. That caught it, but for a poor reason: the power cut after `format` left
  blank disks, so no payment was ever made. Two narrower bugs, which spare the record and harm only the log, now fail those tests, because `verify` finds acknowledged blocks missing after the power cut.
- A test of `resolve` passed with its bug planted, because the two payments that it meant to merge went in two requests. It now asserts that both ran.
- Both tests of a frozen primary passed with read confirmation removed, because the primary woke to find news of the next view waiting.
  Each now also wakes a primary that can hear nothing but the read.

## Not covered

Unflushed writes are lost whole, and never torn or reordered. A flush of a directory never fails. The simulator tears and reorders, above the disk layer.
