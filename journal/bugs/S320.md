# S320: a bank that repeated a loaded post was told that it never ran

**Status:** fixed

A loaded post or void took only the operator's key, as the operator's own posts do. But in the old system a bank had sent it. That bank's copy got `HOLD_NOT_OPEN`,
or after the ID window `TOO_OLD` and `NEVER_RAN`, although money had moved under its ID.

A loaded post or void now takes the keys of both its banks. The simulator's model had the same mistake, since it was written from the same sentence.

Test: `either_bank_can_repeat_a_loaded_post_and_find_it_at_its_kept_time`.
