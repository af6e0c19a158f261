# S610: a paid version 7 ID is said never to have run

**Status:** fixed

**Found by** the property test of answers, which a model wrote.

**How it showed.** A payment with a version 7 ID and `named_by_date` left the window. A different transfer with that ID and another date was told `NEVER_RAN`.

**Cause.** The search skipped uses that were named by another date. But the date in a version 7 ID is its whole name.

**Fix.** Such an ID has no namesakes.

**Test.** `a_date_is_no_part_of_the_name_of_a_version_7_id`.

**Cost, and what is left.** None.
