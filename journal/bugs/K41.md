# K41: an ID of 128 random bits can be refused as too old

**Status:** a limit that was chosen

**Found by** the black-box checker, by a model.

**How it showed.** Two new payments got `TOO_OLD`, for the dates 1993 and 2001.

**Cause.** About one such ID in 10,000 has the bits of a version 7 UUID with a past date.

**Why it stays.** Fixes exist, and none is worth its risk. See [the two histories](../limits-of-knowledge.md#a-random-id-that-looks-old). Nothing is paid, and a UUID library never makes such an ID.

**Test.** `a_new_id_that_looks_like_a_forgotten_version_7_one_is_refused`
