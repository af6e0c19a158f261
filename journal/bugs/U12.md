# U12: the gateways' step after a restore skips payments that still stand

**Status:** fixed

**Found by** an independent test of the clients, by a model.

**How it showed.** A site failed while a gateway was part-way through a page, and a restore gave up only the page's end. The bank wrote the restore's position to `cursor`, as the README said. 98 of 100 settled payments were never given to the payee's bank, and nothing was in `bad/`.

**Cause.** The fix of [U9](U9.md) put two places in `cursor`: where to resume, and how far the gateway may have acted. The bank's edit replaced both, and so moved the first forward.

**Fix.** Where to resume is in `finished`, which only the gateway writes. At each start it becomes the earlier of itself and `cursor`, durably, so no edit of `cursor` moves it forward. A malformed `cursor` is refused with its form. See [the design](../gateways-tell-the-truth.md#the-step-after-a-restore).

**Test.** `test_the_step_after_a_restore_skips_no_entry`, for both gateways.

**Cost.** One more write at each start. Moving `cursor` forward no longer skips entries on purpose either. A directory from 0.4.0 has no `finished`, and resumes from its `cursor`.

---

# U12 of 0.6.0: `import` reported a refusal that it never logged, and later paid that line

**Status:** fixed

**Found by** an independent test of 0.6.0's clients and commands, by a model.

**How it showed.** A chain's first line was a conflict, and its second was reported as refused. The bank paid that from another file, took the conflict out, and ran the first file again, which paid it too.

**Cause.** The Rust client made up `ChainFailed` for the rest of a chain that it did not send. The ledger had never seen those IDs.

**Fix.** Such a member gets `NotSent`. `import` lists it as undecided and not as refused, logs no record of a refusal for it, and says that the file can still pay it. Sending the chain to have its refusal logged was rejected: beside a conflict that the ledger has forgotten, that pays it.

**Tests.** `a_line_beside_a_conflict_is_not_sent_and_not_refused`, `a_repeat_that_is_in_doubt_is_not_final_and_is_not_sent_again`, and `clients/conformance/finality.py`.

**Cost.** Rust's `Outcome` has two more variants, and the summary's JSON one more list.
