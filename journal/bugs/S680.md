# S680: a gateway paid a pacs.008 after its deadline

**Status:** fixed

**Found by** an independent test of 0.6.0's clients and connectors, by a model.

**How it showed.** With a timeout of 10 s, a message that was accepted five minutes earlier got `ACSC`. Its `AccptncDtTm` had white space around it, or twelve decimals, or the year 12027. A pacs.004's optional dates were dropped likewise.

**Cause.** The schema accepts those spellings, but the library's model gives null for them, as for an absent element. The gateway then fell back on `CreDtTm`. An older test sent the same spellings, but with the present time, so either date settled.

**Fix.** Validation now gives each element its type, and `Dates` rewrites every date and time in the one spelling that the library reads. A year outside 1 to 9999 is refused.

**Test.** `test_a_time_means_the_same_in_each_of_its_spellings`

**Cost.** One more pass over a message's elements, which was not timed. Decimals after the ninth are dropped.
