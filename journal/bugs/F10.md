# F10: every replica refuses a late retry if only the primary cannot use the archive

**Status:** open, untouched

**How it showed.** In `lab-strangers`, the replica whose stores were mistyped became the primary. Until it was restarted, the other five refused ten late retries
with `UNAVAILABLE`, although their stores answered. That breaks P13 and P89. Nothing was lost or paid twice. Six real replicas do the same at 8f46f221, and at 2245b39e they answer `DATA_LOSS`.

**Cause.** A replica looks a retry up itself only if the client table in memory shows that it has run, as in [F7](F7.md). If the client has been idle for an ID window, the retry
goes to the primary, which logs it again and then looks for its first answer in its own stores. The replica that was called passes that refusal on. A primary does not
resign for want of a store, so this lasts as long as its term.

**Fix.** None yet: it was found minutes before the code was frozen. What to try is that a replica whose write the primary has refused for the archive looks the request up itself.

**Test.** `known_bug_f10_a_late_retry_is_answered_if_only_the_primary_lacks_the_archive`

**Cost.** None.
