# Mutation testing, 1 January 2027

`cargo-mutants` makes one small change at a time, and runs the quick tests. `.cargo/mutants.toml` points it at the
protocol, the log, mending, the record and splicing.

| Run | Tests | Mutants | Did not build | Caught, or hung | Survived |
|---|---|--:|--:|--:|--:|
| Everything | the stories, and the store's | 1,257 | 179 | 794 | 284 |
| The survivors, and the new `lineage.rs` | some 60 more | 355 | 13 | 215 | 127 |
| The survivors | some 15 more, and 12 random seeds | 159 | 5 | 72 | 82 |

The code was changing meanwhile, so survivors were picked out by function and kind of change, which brings
some of their neighbours along. Other lines written after the first run began have not been mutated.

The first run was worth its twenty minutes. With every rule's story passing, nothing noticed if a promise went
out before its flush, an ack for another view was counted, a backup was given a later view's entries, a block
was overwritten while the record still spoke of it, or a record was rebuilt from an abandoned view's leftovers.
Each now has a test, and no mutant of `crates/vsr` is left. These are the 82, judged by reading them:

| Survivors | What they change | Where |
|--:|---|---|
| 33 | A wait, a stride or a limit, by one or by a factor. No promise depends on its value. | `log/follower`, `log/mod`, `log/serve`, `log/walk`, all of `mend/`, `lineage`, the store's `record` |
| 24 | Whom to ask, what to do first, or whether work is done twice. Whatever comes is checked by its hash, and a failed request is made again. | `log/follower`, `log/serve`, `mend/asking`, `mend/mod`, `mend/scrub`, `mend/want`, `lineage` |
| 12 | Nothing: the code is equivalent, as in the parity of `n + 1` and `n - 1`, or another check covers it. | `log/fetch`, `log/mod`, `log/serve`, `log/tail`, `mend/mod`, the store's `record` |
| 7 | A counter or a status line on a rare path, such as damage to a block just fetched for a gap. | `log/mod`, `mend/mod`, `mend/sweep` |
| 6 | A bound on memory or on work under way, which only a flood would reach. | `Follower::offer`, `Donor::enqueue`, `Scrubber::look_around`, `Sweep::poll`, `Lineage::add` |

The first two rows are speed, which is for benchmarks to judge. The last two were real gaps, and now have tests in
`survival/floods.rs` and beside it. The list of those 13 was not kept, so 13 mutations of the same lines were made again by hand,
and each was seen to fail a test. `cargo-mutants` itself has not been run again.
