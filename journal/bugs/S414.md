# S414: the operator's look-up with no sender also gives a bank's refusal

**Status:** fixed

**Found by** the black-box lab, by a model.

**How it showed.** At level 6 the operator got its own entry, and also bank 1's refused transfer under that ID.

**Cause.** See [U9](U9.md), which reproduced it.

**Fix.** That of [U8](U8.md).

**Test.** `the_operators_look_up_follows_no_repeat_to_a_banks_entry`.

**Cost, and what is left.** None beyond that of U8.
