# D20: one bank's flood gets the busiest honest bank refused

**Status:** open, partly fixed

**How it showed.** It is what [D4](D4.md) left. At the planned load, one bank sends four fifths of the traffic. Another floods within its
built-in limits, and after about 3.5 billion entries, which is an hour, the first was refused too.

**Cause.** The window refused whichever bank had most entries in it, and that was the honest one. The flooder also took the room that each move of the window freed.

**Fix.** When the status first gives notice, each replica reserves three quarters of the free room for the banks, in proportion to their entries. A bank keeps that
until the notice ends. Only the rest is shared by the old rule, so the flooder stops a tenth beyond where it then was, and the busiest bank can still grow by a tenth.

The reservations are in memory, and each new division leaves the busiest bank less. So replicas tell each other theirs, and keep the earliest. If all of them restart
at once, the room is divided again, and after two or three such restarts in one flood the busiest bank is refused. That remains open. Next, keep the division in a note on the disk.

A bank that grows by more than a tenth during a flood is refused. No rule can prevent it: the room is finite, and the same log results whether that bank or the other is the
hostile one. Only the operator knows, and has had notice.

**Test.** `one_banks_flood_does_not_get_the_busiest_bank_refused`, `a_flood_that_lasts_a_week_gets_no_other_bank_refused`,
`the_reservations_in_the_id_window_outlast_rolling_restarts`, `known_bug_d20_the_reservations_in_the_id_window_outlast_restarts_of_the_whole_cluster`

**Cost.** A bank that grows fast is refused sooner: at the planned load, at about 3.2 billion entries and not 3.6. Protocol: a new message, from wire version 11,
of 12 bytes for each bank, sent in each gossip period while the window is tight.

**Review.** Rolling restarts during a flood brought the bug back. They no longer do.
In a second review, they also outlasted restarts of three replicas at a time while the flood went on.
