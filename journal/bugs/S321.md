# S321: a look-up in a range of time missed a loaded transfer

**Status:** fixed

`GetTransfers` with `since` and `until` chose epochs, and filtered entries, by blocks' times. A bank that searched around its payment's date found nothing.

A range that reaches back to the kept times now also looks among the IDs that are kept for good, which every loaded one is.

Test: `either_bank_can_repeat_a_loaded_post_and_find_it_at_its_kept_time`.
