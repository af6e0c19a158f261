# K49: one future date lengthens the ID window for good

**Status:** open

**Found by** a review of the known limits, by a model.

**How it shows.** With a window of 2 s, one payment is dated 29 s ahead. Well after that date, entries that are 15 s old are still in the window.

**Cause.** The window allows for the furthest that any date has been ahead, and that allowance never shrinks.

**A fix, not yet tried.** Let the allowance lapse once the date has passed. The fields of `AllowedDates` already have that form, and could take the long leads. But it changes which `MoveHorizon` entries are valid, and the state's hash,
so it needs new golden files and both models. It would save at most an hour in 24, which a bank that keeps sending such dates can hold on to anyway.

**Test.** `known_bug_k49_the_window_has_its_usual_length_again_once_a_future_date_has_passed`. It does not cover the rest of this bug: within the default limits, one bank can fill the disks, and ten can use up the total of holds.
