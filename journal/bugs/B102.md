# B102: a restore that leaves the history unread can keep a copy's log

**Status:** fixed

**How it showed.** Found in review of [B91](B91.md). The store held the real log and a copy's longer one, and no record of the fork, as after the previous release or the loss of that object.
The plan kept the copy's. Its only warning was of unread history, which said that the balances were right, and `--allow-unread-history` accepts that.

**Cause.** A plan searched the last 4 GiB before its checkpoint for a second log. That is a sixth of a standard epoch.

**Fix.** The only sign of the real log may be one object, under any part of the history. So every plan lists all of it, an epoch at a time, and compares the keys with
the checkpoint's hashes. It reads only the objects that do not match. Where an index is lost, it follows the log's own hashes. If blocks are lost there too,
it warns of lost history, which `--allow-unread-history` does not accept.

**Test.** `a_plan_finds_an_old_fork_that_has_no_record`, `a_fork_without_a_record_is_found_anywhere_in_the_last_epoch`,
`the_logs_of_an_old_fork_are_offered_with_no_record_or_an_empty_one`, `no_lost_index_hides_an_old_fork_or_makes_one_log_look_like_two`

**Cost.** A restore waits for work that grows with the history, which takes back part of what [B70](B70.md) gained. The search makes 6,144 listings or more of each store for each epoch,
and reads the index. That is 40 million listings for a year at the planned load: about a day for each store, at 16 at once and 30 ms each. It was not timed against a real store.
It is made again for each recovery since the last restore, and a restore makes its plan twice. `--quick-search` limits it, with a warning that a person must confirm.

**Review.** The search could not be skipped ([B105](B105.md)), which is fixed. No lost manifest hid the fork: `a_lost_manifest_does_not_hide_an_old_fork`.
