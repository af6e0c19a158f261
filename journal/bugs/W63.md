# W63: a machine that was replaced during one store's outage holds up a start of four

**Status:** fixed

**Found by** an independent test of moves on real processes, by a model.

**How it showed.** A member got a new machine and disk while store B was down. After a power cut with a site down, B called it left behind.

**Cause.** The new disk lacked the token of B's latest record, although it had followed that very home in store A.

**Fix.** A replica that claims in a running cluster notes the home that it follows. To B it has then only moved.

**Test.** `a_new_machine_counts_in_a_cold_start_although_one_store_missed_its_arrival` (deleted in 6a218109)

**Cost.** None.
