# D4: one bank's transfers outgrow every replica's memory

**Status:** fixed

**How it showed.** One bank's refused transfers took 1.76 bytes each on every replica, for at least a day. At its
built-in rate that is 6 GiB an hour (extrapolated from 10 million).

**Cause.** Nothing bounded the ID window. The only limit was a rate, which must be high enough for the busiest bank's
bulk uploads.

**Fix.** From level 3 the ledger counts each bank's entries in each epoch of the window, in the snapshot. The primary
refuses a bank that has eight times as many entries in the window as there is room left below `--max-window-entries`,
and the status warns beforehand. A fixed limit for each bank was rejected: the busiest honest bank needs 4.7 billion
entries, which is more than the spare memory holds. The ledger cannot tell a flood from real traffic, so a flood that
nobody stops ends in an equal share with any bank that sends over about 3 billion a day. Smaller banks are not affected.

**Test.** `a_bank_that_fills_the_id_window_is_refused_until_it_moves_and_other_banks_are_not`,
`the_planned_load_is_far_from_the_bound_and_a_flood_stops_within_the_spare_memory`

**Cost.** A longer snapshot and a new rejection at level 3, and one search of a small map for each request. Levels 1 and 2 have no bound.

**Review.** The default refused loads that the sizing guide supports ([D11](D11.md)), and the warning blocked restarts ([D12](D12.md)).
Both are fixed. A flood that nobody stopped got a bank with four fifths of the traffic refused, which is fixed too ([D20](D20.md)).
