# D25: one bank's one-line statements delay other banks' reads

**Status:** fixed

**How it showed.** It was a suspicion of the security review. In the simulator, with 2,000 of them waiting, another bank's statement waited for 135,000 reads of the disk.

**Cause.** A statement was queued at the cost of its lines. One that begins at a position or a time must first follow up to 64 links to find its place, and one job took 512 of them.

**Fix.** Such a statement counts as at least 64 items, and so does a look-up of the position at a time.

**Test.** `one_line_statements_from_far_back_take_no_more_than_their_banks_share_of_the_disk`

**Cost.** While scans are queued, a bank gets fewer short pages of old statements in each turn.

**Review.** Read, and its test was run. Nothing was found.
