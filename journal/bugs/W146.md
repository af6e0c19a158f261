# W146: a bank's look-up misses an old refusal for an account that was not open

**Status:** fixed

**Found by** an independent test of the fixes, by a model. Its report was lost, and this was found again by reading the code. The numbers W143 to W149 were reassigned, and may not be the report's.

**How it showed.** The operator's transfer was refused because its debit account was not open yet. The bank's repeat got that refusal, and a window later its look-up found nothing. After `TOO_OLD` it found only that.

**Cause.** Only the bank's duplicate says which account's key to look for. It was forgotten, and a `TOO_OLD` was not followed.

**Fix.** The duplicate is kept for good unless its ID's date says where it is. A search also follows a `TOO_OLD` from such an account.

**Test.** `a_bank_finds_an_old_refusal_for_an_account_that_was_not_open`

**Cost.** At most one more kept key for each such refusal.
