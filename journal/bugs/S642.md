# S642: a restore to the middle of a load was opened without a word

**Status:** fixed

**Found by** an independent test of 0.6.0, by a model. It was a lead, with no script.

**How it showed.** `mendlog open` ended the load, with part of its history missing. No bank would notice, since loaded transfers are in no feed, and a repeat of a lost one would be paid.

**Cause.** Nothing told an interrupted load from a finished one when the ledger was opened.

**Fix.** The plan warns if its last transfer is a loaded one. The replica refuses the `Open` of any ledger whose load was cut, until it has a token. The message says to run `mendlog reconcile`, since the load may have been complete.

**Tests.** `a_restore_to_the_middle_of_a_load_says_so_and_is_opened_only_with_a_token`.
