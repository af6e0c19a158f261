# S410: a search with a range of time outlasted the limit of five seconds

**Status:** fixed

**Found by** the black-box checker, in an overloaded run. Eleven calls of `SearchLog` waited 5.1 to 7.7 s.

**Cause.** `SearchLog` and `GetLogPage` make up to three reads in turn, and each had a whole deadline.

**Fix.** Each of the two now has one deadline. `Approve` and the calls that read before they write also make several calls. They were not seen to overrun, and are unchanged.

**Test.** `several_slow_calls_end_within_five_seconds`
