# E74: a look-up of an old hold gets `UNAVAILABLE` although the archive answers

**Status:** fixed for statements and look-ups; a search of a range of time still takes several calls

**How it showed.** In the simulator, with 100 ms for each read of the archive. The first look-up of a hold that had been open for many archived epochs was refused, and a later one was answered.
The README had this as a limit that breaks no promise, but P89 allows `UNAVAILABLE` only while no store answers. Long pages of old statements do the same.

**Cause.** The closing entry is searched for in one epoch after another, and the call ends after 4 s. The next call gets further, as far as the cache has kept what was read.

**Fix.** A hold's epochs are searched 16 at a time, which answers that look-up in one call. Any limit can be passed, so look-ups of holds and statements also resume, as searches have
since [E2](E2.md). The replica keeps a memo of the facts that the query has read, none of which can change. The same query then runs again from its beginning and reads only the rest,
whatever the cache has lost. A shorter page was the other option, but a client takes a short page of a statement for the last.

A call whose memo has grown ends as `Unfinished`, and the server then makes it again within the client's one call. So every call to the core still ends in 4 s, and a silent archive is reported by the first call that makes no progress.

**What is left.** A search of a range of time keeps its documented contract: it gets `UNAVAILABLE`, and goes on when it is sent again. It can take minutes, and our clients add an attempt
after each silence of 6 s without closing the last, so holding its calls open would pile them up. A feed's late page also still ends the feed. P89 does not hold for those two.

**Test.** `a_hold_that_was_open_for_many_archived_epochs_is_found_in_one_call`, `a_resumed_look_up_of_a_hold_that_was_open_for_hundreds_of_epochs_finishes`,
`a_statement_that_outlasts_its_call_and_the_cache_is_finished_by_asking_again`, `a_statement_finishes_although_no_call_can_read_it_and_the_cache_keeps_nothing`,
`resumed_statements_and_look_ups_of_holds_give_the_answers_that_whole_ones_would_give_now`, `a_memo_shows_no_bank_more_or_less_than_a_whole_query_would`.
On a real process: `an_old_statement_that_outlasts_the_replicas_deadline_is_answered_in_one_call`

**Cost.** A hold's look-up may read 15 epochs that it did not need. Saved memos share the searches' 64 MiB, and each replica keeps its own.
What a running job adds to its memo is counted only when the job ends, and not against its bank. That is about 1 KiB for each entry that it has read, in at most 96 jobs.

**Review.** A memo that the operator and three banks shared changed no answer. Look-ups of IDs could not resume ([E100](E100.md)), and memos pushed out searches ([E101](E101.md)).
