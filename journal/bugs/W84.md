# W84: a plan ignores the watermark of a later incarnation

**Status:** fixed

**Found by** an independent test of the fixes for stores, by a model.

**How it showed.** The volumes were rolled back to before a recovery. A new plan named no loss, although every machine remembered 21 more payments.

**Cause.** A watermark counted only for the disk's own founding.

**Fix.** It also counts if it is of a later generation of the same ledger. The checker compares it by hash.

**Test.** `a_plan_hears_of_the_watermark_of_a_later_incarnation`

**Cost.** None.
