# K208: `archive verify` called a store damaged that only denied access to the log

**Status:** fixed

**Found by** an independent test of level 6, by a model, which saw it once. The same report's other item is in [One verdict](../one-verdict.md#older-reports-of-the-same-kind).

**How it showed.** The store answered 403 for one prefix, and the command said `DAMAGED`.

**Cause.** An ended epoch that could not be read was already `NOT READ`. But the newest log was counted as missing from the point where it could not be followed, whatever had stopped it.

**Fix.** Those blocks count as missing only if no read failed there. The command still exits with 1.

**Test.** `a_check_of_the_archive_calls_nothing_damaged_that_the_store_will_not_give`. It uses the simulator's unreadable objects, which is what a 403 on a get becomes.
`a_check_names_an_object_that_gives_a_read_error` had expected "damage" for a read error in the newest log. It now expects `NOT READ`, as for an ended epoch, with the same exit code and the object's name.
