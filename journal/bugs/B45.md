# B45: one replica's memory of a mended loss stops a healthy cluster

**Status:** fixed

**How it showed.** A replica was down while lost objects were put back. It returned during an outage of the store, and all six refused writes
with `DATA_LOSS` for as long as the outage lasted.

**Cause.** It remembered the loss ([B22](B22.md)), and peers that could not use the store had no vote against it.

**Fix.** A loss that none of those who report it can check halts writes only if half of the replicas in reach report it.

**Test.** `a_loss_that_one_replica_remembers_stops_no_payment_during_an_outage`

**Cost.** A real loss that only a few have heard of when the store goes down halts writes once the store returns.
