# W111: no plan can be carried out on a store that ignores `If-None-Match`

**Status:** open

**Found by** an independent test of the fixes to stores and watermarks, by a model.

**How it showed.** 0.4.0 had archived to such a store. Every confirmed `restore` and `recover` exited with 5, and the only advice was `--gone`, which gives up what only that store holds.

**Cause.** Since [W58](W58.md) nothing is created in such a store, and a plan writes to each store that it reads.

**Fix.** None. Only the refusal is better: it gives the way that loses nothing: copy the objects to a sound store, and plan from that. Writing to the store anyway was rejected, since two plans could both win. Reading it without writing was rejected too: the new cluster reads old history from the plan's stores and must claim each at its first start, so it needs the copy in any case. Neither was built.

**Test.** `known_bug_w111_a_store_that_overwrites_can_be_restored_from`. The way round it: `a_store_that_overwrites_is_restored_from_through_a_copy_as_the_refusal_says`.

**Cost.** The operator must copy the store, with its own tools, before the plan. Each refused try leaves one small object.
