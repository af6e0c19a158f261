# S250: a transfer that was told that it never ran is paid under another date

**Status:** fixed

**Found by** the test of random histories in [one owner](../one-owner.md), before any release had it.

**How it showed.** A transfer with an old `created_at` got `NEVER_RAN`, which lets its sender pay under a new ID. After the window it was paid with a fresh date, although it was not named by its date.

**Cause.** Its sender had no room for an undated ID, so the ID was forgotten. So was a far-ahead version 7 ID with `named_by_date`, whatever the room.

**Fix.** The first gets `PROVISIONAL`. The second is kept.

**Test.** `a_transfer_that_is_too_old_and_cannot_keep_its_id_is_provisional`
