# F10: every replica refuses a late retry if only the primary cannot use the archive

**Status:** fixed

**How it showed.** In `lab-strangers`, the replica whose stores were mistyped became the primary. Until it was restarted, the other five refused ten late retries
with `UNAVAILABLE`, although their stores answered. That breaks P13 and P89. Nothing was lost or paid twice. Six real replicas do the same at 8f46f221, and at 2245b39e they answer `DATA_LOSS`.

**Cause.** A replica looks a retry up itself only if the client table in memory shows that it has run, as in [F7](F7.md). If the client has been idle for an ID window, the retry
goes to the primary, which logs it again and then looks for its first answer in its own stores. The replica that was called passes that refusal on. A primary does not
resign for want of a store, so this lasts as long as its term.

**Fix.** A replica whose write the primary has refused for the archive stops forwarding it, and looks it up in its own state and stores. The look-up runs nothing,
so nothing can be paid twice. If it does not find the request, perhaps because this replica is behind, the caller gets the primary's `UNAVAILABLE`.
A replica that cannot use the archive itself still refuses, and the clients then try another.

**Test.** `a_late_retry_is_answered_if_only_the_primary_lacks_the_archive`, `a_backup_that_looks_up_a_retry_for_the_primary_gives_the_first_answer_or_none`

**Cost.** One more look-up for each such refusal. If the primary's stores hang instead of failing, these retries still time out until it has noticed.
