# F7: a late retry is refused while writes are, if its client has been idle for an ID window

**Status:** fixed

**How it showed.** In a run of ten minutes, 65 retries of the very first requests were told that the disks were full. A retry of a request that has run is promised its first
answer while writes are refused. `checks/retries.py` shows it on full disks and on a restored ledger that is closed, at 2245b39e too.

**Cause.** A retry is recognised on arrival only if the client table in memory shows that it has run. Otherwise it is logged again, and gets its first answer
when it is applied. While the primary logged nothing, it refused such a retry like a new request.

**Fix.** Before the primary refuses a request for the state of the cluster, it looks the request up, unless memory shows that it never ran. That covers full
disks, lost entries, a closed ledger and doubted clocks, as it already did rate limits.

**Test.** `a_client_that_has_left_memory_gets_its_first_answer_while_writes_are_refused`,
`a_client_that_has_left_memory_gets_its_first_answer_while_an_entry_is_lost`, `a_client_that_has_left_memory_gets_its_holds_first_answer_while_the_clocks_are_in_doubt`

**Cost.** While writes are refused, each one from a client that is not in memory costs a read of the client tables.

**Review.** It holds with a lost entry and with doubted clocks, which now have tests. By reading, the look-ups wait in the fair queues of reads, so a bank gets no more from them than from its own reads.
