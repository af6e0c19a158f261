# S281: every base checkpoint stays on the disk while a store is down

**Status:** fixed

**Found by** a model, while it counted what a disk must hold during an outage.

**How it showed.** With one of two stores down, each epoch left its snapshot and its index runs behind, as well as its history. In ten hours at the target's rate that is 29 checkpoints.

**Cause.** A base checkpoint was kept until its epoch was archived in every store, although a store that is over four epochs behind skips all but the last few.

**Fix.** A replica keeps the newest archived one, the last eight after it, and those that its own passes are using.

**Test.** `base_checkpoints_do_not_pile_up_while_a_store_is_down`
