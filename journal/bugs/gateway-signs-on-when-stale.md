# A gateway signs on before it checks for a stale cursor

**Status:** fixed

**Found by** a reading of the gateways, by a model.

**How it showed.** After a restore, the payee's gateway signed its bank on and then exited with `StaleCursor`. Nothing would answer the holds that the ledger then took.

**Cause.** The cursor was checked after the sign-on.

**Fix.** The payee checks it before.

**Test.** `test_a_gateway_with_a_stale_cursor_does_not_sign_on`

**Cost.** One read at each start.
