# F10: every replica refuses a late retry if only the primary cannot use the archive

**Status:** open, partly fixed

**How it showed.** In `lab-strangers`, the replica whose stores were mistyped became the primary. Until it was restarted, the other five refused ten late retries
with `UNAVAILABLE`, although their stores answered. That breaks P13 and P89. Nothing was lost or paid twice. Six real replicas do the same at 8f46f221, and at 2245b39e they answer `DATA_LOSS`.

**Cause.** A replica looks a retry up itself only if the client table in memory shows that it has run, as in [F7](F7.md). If the client has been idle for an ID window, the retry
goes to the primary, which logs it again and then looks for its first answer in its own stores. The replica that was called passes that refusal on. A primary does not
resign for want of a store, so this lasts as long as its term.

**Fix.** A replica whose write the primary has refused for the archive stops forwarding it, and looks it up in its own state and stores. The look-up runs nothing,
so nothing can be paid twice. If it does not find the request, perhaps because this replica is behind, the caller gets the primary's `UNAVAILABLE`.
A replica that cannot use the archive itself still refuses, and the clients then try another.

**What is left.** If the primary's stores hang instead of failing, it needs about 4 s to notice, and a retry that is sent meanwhile can time out at any replica.
Looking a retry up whenever the primary is slow to answer would close that, but would add a look-up for every write of an overloaded cluster. That was not tried.

**Test.** `a_late_retry_is_answered_if_only_the_primary_lacks_the_archive`, `a_backup_that_looks_up_a_retry_for_the_primary_gives_the_first_answer_or_none`,
`a_backup_that_has_not_applied_a_request_does_not_refuse_its_retry_for_good`, `a_backup_that_looks_up_a_retry_is_not_misled_by_a_new_primary_or_by_part_of_the_request`.
What is left: `known_bug_f10_a_late_retry_is_answered_as_soon_as_the_primarys_stores_hang`

**Cost.** One more look-up for each such refusal.

**Review.** A backup that is behind, a change of primary during the look-up, two calls with one request, and requests that match only in part gave no wrong answer.
The time-out was listed as a cost, but it breaks the same promises, so the bug stays open.
