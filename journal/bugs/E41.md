# E41: a search that finds many pruned entries inside the ID window never finishes

**Status:** fixed

**How it showed.** In the review of E2. With a store that could not give 700 entries in one call, and a cache that could not hold them,
every call began again.

**Cause.** Only the epochs before the window were searched in steps. The window's entries were read in one piece.

**Fix.** The window's index is still searched at one position. The entries that it points to are read in the order of the log, and the
search remembers how far it came. A look-up with no range of time does not resume, and relies on the cache; give it `since`.

**Test.** `a_search_finishes_although_no_call_can_read_all_its_pruned_entries_in_the_window`

**Cost.** Entries in the window count towards the 40,000 that a search of the archive may find.

**Review.** Six real replicas searched for 10,000 IDs spread over a million entries, with a store 50 ms away. The fourth call gave exactly those entries.
74 more seeds of `a_resumed_search_gives_the_answer_that_a_whole_one_would_give_now` found no wrong answer.
