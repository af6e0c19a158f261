# D20: one bank's flood gets the busiest honest bank refused

**Status:** fixed

**How it showed.** It is what [D4](D4.md) left. At the planned load, one bank sends four fifths of the traffic. Another floods within its
built-in limits, and after about 3.5 billion entries, which is an hour, the first was refused too.

**Cause.** The window refused whichever bank had most entries in it, and that was the honest one. The flooder also took the room that each move of the window freed.

**Fix.** When the status first gives notice, each replica reserves three quarters of the free room for the banks, in proportion to their entries. A bank keeps that
until the notice ends. Only the rest is shared by the old rule, so the flooder stops a tenth beyond where it then was, and the busiest bank can still grow by a tenth.

A bank that grows by more than that during a flood is refused. No rule can prevent it: the room is finite, and the same log results whether that bank or the other is the
hostile one. Only the operator knows, and has had notice.

**Test.** `one_banks_flood_does_not_get_the_busiest_bank_refused`, `a_flood_that_lasts_a_week_gets_no_other_bank_refused`

**Cost.** A bank that grows fast is refused sooner: at the planned load, at about 3.2 billion entries and not 3.6. The reservations are in memory. Backups keep their own, so
they outlast a failover, but a restarted replica divides the room again, and each such division leaves the busiest bank less to grow by.
