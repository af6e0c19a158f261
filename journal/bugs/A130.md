# A130: one flipped bit in an overflow area hid the payments in its block

**Status:** fixed

**How it showed.** In a review of [E5](E5.md) and [E46](E46.md). A payment's last copies were in overflow areas, with a bit flipped in the block's padding. Running replicas
reported it lost, and `recover` and `restore --salvage` left it out, although its own bytes were intact.

**Cause.** Only whole, intact blocks were read from the area. Splicing looked only in the log.

**Fix.** A block of the area is rebuilt from its own bytes if it can be, wherever the area is read. Where the log is blank, the area's damaged copy is used for splicing,
by running replicas and by both tools.

**Test.** `payments_are_spliced_from_a_damaged_block_of_an_overflow_area`, `a_recovery_rebuilds_a_damaged_block_of_an_overflow_area`,
`a_salvage_rebuilds_a_damaged_block_of_an_overflow_area`, `the_offline_tools_splice_payments_from_two_damaged_overflow_areas`

**Cost.** None.

**Review.** Damage to each field of the header, and an abandoned block in the same place, found [A131](A131.md), [A132](A132.md) and [A133](A133.md).
