# W65: two sites with one plan both start if their only store is new

**Status:** open

**Found by** an independent test of moves on real processes, by a model.

**How it shows.** Two sites carry out one plan, and start together beside one empty store. Both answer reads. Within seconds they claim their homes in the background, and one process of each member exits. Two payments were not shown.

**Cause.** A start claims its homes only in a store that has an identity, and only a serving cluster gives it one.

**A fix, not yet tried.** Let a plan's first start write the identity. It must not do so on a bare mount point, which looks the same.

**Test.** `known_bug_w65_an_empty_store_lets_only_one_site_start_from_a_plan`
