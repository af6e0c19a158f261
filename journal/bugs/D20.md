# D20: one bank's flood gets the busiest honest bank refused

**Status:** fixed

**How it showed.** It is what [D4](D4.md) left. At the planned load, one bank sends four fifths of the traffic. Another floods within its
built-in limits, and after about 3.5 billion entries, which is an hour, the first was refused too.

**Cause.** The window refused whichever bank had most entries in it, and that was the honest one. The flooder also took the room that each move of the window freed.

**Fix.** When the status first gives notice, each replica reserves three quarters of the free room for the banks, in proportion to their entries. A bank keeps that
until the notice ends. Only the rest is shared by the old rule, so the flooder stops a tenth beyond where it then was, and the busiest bank can still grow by a tenth.

Each new division leaves the busiest bank less. So replicas tell each other theirs and keep the earliest, and each keeps it in a note on its disk, for when all restart at once.
A division from an earlier flood would be worse than a new one. So the note has a position, and counts only until the log has grown by a quarter of the room that was divided.

A bank that grows by more than a tenth during a flood is refused. No rule can prevent it: the room is finite, and the same log results whether that bank or the other is the
hostile one. Only the operator knows, and has had notice.

**Test.** `one_banks_flood_does_not_get_the_busiest_bank_refused`, `a_flood_that_lasts_a_week_gets_no_other_bank_refused`,
`the_reservations_in_the_id_window_outlast_rolling_restarts`, `the_reservations_in_the_id_window_outlast_restarts_of_the_whole_cluster`,
`the_reservations_in_the_id_window_outlast_power_cuts_that_a_flood_follows_at_once`, `reservations_that_were_noted_in_an_earlier_flood_are_not_used_again`

**Cost.** A bank that grows fast is refused sooner: at the planned load, at about 3.2 billion entries and not 3.6. Protocol: a new message, from wire version 11,
of 12 bytes for each bank, sent in each gossip period while the window is tight. Format: the note `division`, which earlier releases ignore.

**Review.** Rolling restarts during a flood brought the bug back. They no longer do.
In a second review, they also outlasted restarts of three replicas at a time while the flood went on. The note held through power cuts with one disk empty and four notes lost
(`the_reservations_in_the_id_window_outlast_power_cuts_with_an_empty_disk_and_lost_notes`).
