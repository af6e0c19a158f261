# E74: a look-up of an old hold gets `UNAVAILABLE` although the archive answers

**Status:** open, partly fixed

**How it showed.** In the simulator, with 100 ms for each read of the archive. The first look-up of a hold that had been open for many archived epochs was refused, and a later one was answered.
The README had this as a limit that breaks no promise, but P89 allows `UNAVAILABLE` only while no store answers. Long pages of old statements do the same.

**Cause.** The closing entry is searched for in one epoch after another, and the call ends after 4 s. The next call gets further, as far as the cache has kept what was read.

**Fix.** A hold's epochs are searched 16 at a time, which answers that look-up in one call. Any limit can be passed, so look-ups of holds and statements also resume, as searches have
since [E2](E2.md). The replica keeps a memo of the facts that the query has read, none of which can change. The same query then runs again from its beginning and reads only the rest,
whatever the cache has lost. A shorter page was the other option, but a client takes a short page of a statement for the last.

**What is left.** A read that needs more round trips than fit in one call still gets `UNAVAILABLE` while the archive answers, so P89 is still broken. That goes for searches and feeds too.
No deadline fits every read, so closing this needs partial answers, which today's clients would take for whole ones. Another status code would only rename the refusal.

**Tried.** The server repeated such a read inside the caller's one call. Statements then took 6 to 9 s in the lab, and one whose store died half way would have failed after 8 s or more.
A call that cannot be answered must end within 5 s, so that was taken out again. The refusal now says that the read is unfinished.

**Why it stays open.** P49 ends a call within 5 s, and P89 wants an answer whenever a store answers, however slowly. No code can keep both for a read that needs more than 5 s of round trips.

| Looked at | Why not |
|---|---|
| Partial answers for callers that ask for them | A short page would do for statements. A search or a hold has no part to give, and other callers would still be refused |
| A streaming form of each read, since P49 exempts streams | It would close the bug, for four new calls in the server and in three clients. Not built |
| Reading ahead along an account's outcomes | It might pass the test, whose account is in every entry. It would do nothing for a real account |
| Archiving the [statement index](../statement-index.md) | A page would take a few round trips, but the archive would more than double, and searches would remain |

**Test.** `a_hold_that_was_open_for_many_archived_epochs_is_found_in_one_call`, `a_resumed_look_up_of_a_hold_that_was_open_for_hundreds_of_epochs_finishes`,
`a_statement_that_outlasts_its_call_and_the_cache_is_finished_by_asking_again`, `a_statement_finishes_although_no_call_can_read_it_and_the_cache_keeps_nothing`,
`resumed_statements_and_look_ups_of_holds_give_the_answers_that_whole_ones_would_give_now`, `a_memo_shows_no_bank_more_or_less_than_a_whole_query_would`.
What is left: `known_bug_e74_a_long_page_of_an_old_statement_is_answered_in_one_call`

**Cost.** A hold's look-up may read 15 epochs that it did not need. Saved memos share the searches' 64 MiB, and each replica keeps its own.
What a running job adds to its memo is counted only when the job ends, and not against its bank. That is about 1 KiB for each entry that it has read, in at most 96 jobs.

**Review.** A memo that the operator and three banks shared changed no answer. Look-ups of IDs could not resume ([E100](E100.md)), and memos pushed out searches ([E101](E101.md)).
