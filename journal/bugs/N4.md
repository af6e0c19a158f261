# N4: a refusal for a date too far ahead is forgotten, and then paid

**Status:** fixed

**Found by** an independent test of the state machine, by a model.

**How it showed.** A transfer got `TOO_OLD`. After the window `lookup` denied it, and the same transfer was accepted.

**Cause.** A date that is too early refuses an ID for ever, and one that is too late does not. Both were treated alike.

**Fix.** From level 5 such an ID is kept, even for a bank that names payments by ID and date. At the limit it gets the refusal that is not final.

**Test.** `a_random_id_is_kept_whatever_its_date_unless_the_operator_has_chosen_otherwise`.

**Cost, and what is left.** These IDs count toward the limit. Below level 5 one can still be forgotten.
