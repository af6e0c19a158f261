# Halving `make test`

**The problem.** It took 28 min 29 s on 32 cores, and used about seven of them. Every part waited for the one before, and the build had one codegen unit for each crate.

## What was tried

All on an idle 32-core machine, from a fresh checkout of the same tests, once each.

| Change | Result |
|---|---|
| 16 codegen units, on machines of eight cores or more | The build takes 128 s |
| Clippy beside the build, in its own directory | Its 108 s are hidden |
| Every part side by side, under `make --jobs`, with Python's tests in four processes | 14 min 12 s in all, for 285 minutes of processor time |
| The two longest simulator tests on several threads | 7 min 47 s, on another such machine and with the tests of level 6, so not like for like |

After the third change the simulator's tests took 703 s, and everything else had ended after 320. Two tests that loop over thousands of cases on one thread ran alone at the end.
They now use a pool. The processor time sets a floor of about nine minutes.

| Part | Seconds, beside the others |
|---|--:|
| Simulator | 703 |
| Real processes | 320 |
| Gateways | 290 |
| Enumeration of starts | 221 |
| Conformance | 166 |
| Fuzzing | 164 |

`make quick` took 20 s once built, so about 150 s from nothing.

## Choices

- **Priority, and not reserved cores.** Tests that only compute run at the lowest priority. Tests of real clusters then get a core whenever they want one, and no core is idle when they do not.
- **Not `cargo nextest`.** It would have to be compiled or downloaded first. Cargo releases its lock once it has built, so one `cargo test --test NAME` for each binary does as well.
  The names come from `cargo metadata`, so a new test cannot be left out.
- **Under eight cores, nothing runs side by side,** and there is one codegen unit, as before.
