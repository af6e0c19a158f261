# S691: the undo of a restore is not refused if its ledger was opened with every store given up

**Status:** fixed

**Found by** the model that fixed [U24](U24.md), while it listed the ways in which an opening can leave no note.

**How it shows.** A restored cluster's stores all go silent. The operator gives them up with the token of `mendlog open`, and the banks pay. The cluster is then destroyed, and the stores return.
A restore from the earlier incarnation goes ahead without `--bring-back`, and brings back payments that the banks were told had failed.

**Cause.** The note of an opening is written only to a store that was not given up, and a plan takes the lack of a note as proof.

**Fix.** No token gives up every store. `mendlog open` lists the stores that it could not read, and asks for one of them or a new one. The plan could not be mended instead, since the stores hold the same bytes whether or not the ledger was opened.
[The design](../undoing-an-opened-restore.md) has the options.

**Test.** `no_token_opens_a_ledger_while_no_store_can_record_that`. It replaces the expected failure, whose opening is now refused.
Two tests in `crates/cli/tests/cli/opening.rs` gave up a cluster's only store. They now add a second store first, and assert the same things.

A cluster of one cannot add a store while its only one is dead, since its start waits for that. `recover --gone URL` and a start with a new store then opened it, on the real program.

**Cost.** A restored ledger whose stores all fail between its start and its opening stays closed until one answers. The start already waits for every store, so that window is short.
An undo that is not given the store with the note is the known limit of a restore that lacks a store.
