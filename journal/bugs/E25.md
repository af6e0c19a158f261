# E25: one mistyped address stops the Java client's failover

**Status:** fixed

**How it showed.** With the first replica down and `127.0.0.300:7400` second in the list, every payment failed.

**Cause.** gRPC threw when it first dialed the address, and the call was left with no attempt and no timer.

**Fix.** `build()` makes gRPC's check, and any exception during a failover ends the call. Rust and Python treat such an address as
unreachable.

**Test.** `anAddressThatCannotBeDialedIsRefusedAtOnce`

The fault is within the client. No replica is in trouble, so there is no status whose advice could be checked.

**Cost.** A list with such an address is refused at once.

**Review.** The change and its test were read for siblings and races, and the client's tests were run. Nothing was found.
