# B102: a restore that leaves the history unread can keep a copy's log

**Status:** open, partly fixed

**How it showed.** Found in review of [B91](B91.md). The store held the real log and a copy's longer one, and no record of the fork, as after the previous release or the loss of that object.
The plan kept the copy's. Its only warning was of unread history, which said that the balances were right, and `--allow-unread-history` accepts that.

**Cause.** A plan searched the last 4 GiB before its checkpoint for a second log. That is a sixth of a standard epoch.

**Fix.** It searches at least a whole epoch, and the warning and the flag's help now say what they assume. `--read-history` and `archive verify` search everything.

What is left is a copy that went on for over an epoch after the real log's end. The only sign of the real log may then be one object, under any part of the history.
A plan that has not listed that part sees the same as in a sound store. So it must list all of it: 6,144 listings or more for each epoch, and 40 million for a year at the planned load.
[B70](B70.md) is the bug of making a restore wait for work that grows with the history, so that is left to `--read-history`.

**Test.** `a_fork_without_a_record_is_found_anywhere_in_the_last_epoch`, `reading_the_history_finds_an_old_fork_and_an_empty_record_offers_its_logs`,
`known_bug_b102_a_plan_finds_an_old_fork_that_has_no_record`

**Cost.** With the standard geometry, a plan lists an epoch's log in each store, where it listed a sixth. That was not timed against a real store.
