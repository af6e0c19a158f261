# Z6: a statement for a past time showed today's balance

**Status:** fixed.

`statement --until` printed the account's present state above the page. If no transfer preceded that time, or none lay in the range, that was the only balance shown.

A statement whose range has an end, by time or by position, now shows the balance at that end and nothing of the present. If the range is empty, a second read finds the last
transfer before it. Labelling the present balance was rejected: the documented use is to learn the balance then, and the command did not give it.

Test: `a_statement_of_a_past_range_shows_the_balance_then`.
