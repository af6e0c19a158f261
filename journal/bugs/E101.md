# E101: a caller's unfinished statements make the replica forget its search

**Status:** fixed

**How it showed.** In the review of [E74](E74.md), whose fix caused it. After 64 other unfinished statements, the same caller's search began again. One that needs several calls might then never finish.

**Cause.** Memos and searches shared each caller's 64 places, and the oldest was dropped.

**Fix.** Each kind has 64 places. If memory is short, the caller that holds the most loses its memos before its searches.

**Test.** `a_callers_unfinished_statements_do_not_push_out_its_search`

**Cost.** None. Both kinds still share 64 MiB.
