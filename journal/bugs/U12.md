# U12: the gateways' step after a restore skips payments that still stand

**Status:** fixed

**Found by** an independent test of the clients, by a model.

**How it showed.** A site failed while a gateway was part-way through a page, and a restore gave up only the page's end. The bank wrote the restore's position to `cursor`, as the README said. 98 of 100 settled payments were never given to the payee's bank, and nothing was in `bad/`.

**Cause.** The fix of [U9](U9.md) put two places in `cursor`: where to resume, and how far the gateway may have acted. The bank's edit replaced both, and so moved the first forward.

**Fix.** Where to resume is in `finished`, which only the gateway writes. At each start it becomes the earlier of itself and `cursor`, durably, so no edit of `cursor` moves it forward. A malformed `cursor` is refused with its form. See [the design](../gateways-tell-the-truth.md#the-step-after-a-restore).

**Test.** `test_the_step_after_a_restore_skips_no_entry`, for both gateways.

**Cost.** One more write at each start. Moving `cursor` forward no longer skips entries on purpose either. A directory from 0.4.0 has no `finished`, and resumes from its `cursor`.
