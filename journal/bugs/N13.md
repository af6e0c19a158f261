# N13: a fast clock uses up every line of an undated file

**Status:** fixed

**Found by** an independent test of imports and stores, by a model.

**How it showed.** On a machine that was two hours fast, every line was refused, and stayed so once the clock was right.

**Cause.** Lines are dated by the local clock, and nothing tried that date first.

**Fix.** A run with a name first logs a void with that date and an ID of no value, and stops if the date is refused. Its turn could not serve: a resumed run logs none.

**Test.** `a_fast_clock_uses_up_no_line`

**Cost.** One refused void and one look-up for each run that has lines to send.
