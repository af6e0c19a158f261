# G25: an old statement is empty if it is asked to end at a note

**Status:** fixed

**How it showed.** Fresh seed 101314000000021, at fb932584, got an empty page of an account that had earlier transfers. That is a wrong answer.

**Cause.** For history that has left the ID window, a page starts from the entry at `before` if that is one of the account's transfers. A note passed for one, but has no link to the transfer before it.
Paging never gives such a position, since notes are on no statement. A caller's own position or time can.

**Fix.** A note is not a line of the account, so the page starts from a skip key.

**Test.** `a_statement_from_before_the_window_may_end_at_a_note`. The state machine's test model had never been given a note, and now leaves them off statements too.

**Cost.** None.
