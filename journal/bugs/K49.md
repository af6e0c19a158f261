# K49: within the default limits, a bank could use up what all banks share

**Status:** fixed

**Found by** a review of the known limits, by a model.

**How it showed.** With a window of 2 s, one payment was dated 29 s ahead. Well after that date, entries that were 15 s old were still in the window. By calculation, one bank at the built-in rate could also fill the disks, and ten could use up the total of holds.

**Cause.** The window allowed for the furthest that any date had ever been ahead. The limits on holds were fixed numbers, and nothing counted a bank's bytes.

**Fix.** From level 7 a lead of over a second lapses once its date has passed, and a bank has a share of the free holds. At every level the primary refuses a bank whose entries take eight times the disk's free room. [The design](../bank-shares.md) has the numbers.

**Test.** `the_window_has_its_usual_length_again_once_a_future_date_has_passed`, `from_level_7_a_long_lead_lapses_although_another_clock_stays_fast`, `ten_banks_at_the_built_in_limits_leave_the_busiest_bank_ten_seconds_of_holds`,
`a_bank_that_floods_the_disks_is_refused_while_the_others_still_have_room`

**Cost.** Up to 108 bytes in a snapshot. With no archive, or a long outage of it, a bank that sends four fifths of all traffic is refused when 9% of the room is left. A bank that keeps sending future dates still keeps the window an hour longer.
