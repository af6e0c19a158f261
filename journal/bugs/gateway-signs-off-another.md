# Stopping one of a bank's two payee gateways signs both off

**Status:** fixed

**Found by** a reading of the gateways, by a model.

**How it showed.** A bank ran a EUR and a JPY gateway. After SIGTERM to the second, payments in euros got `AB08`, though their gateway was running.

**Cause.** A gateway serves one account, but a sign-off covers the bank. A second process in the same directory could do the same to the first.

**Fix.** A gateway signs off only if its account is the bank's only open one, and otherwise says so. It reads the accounts at its start, when its feed shows a new one, and before it declines to sign off. The last was missing at first, on the wrong guess that a feed shows closures. It also locks its directory. See [the design](../gateways-tell-the-truth.md#signing-off).

**Test.** `test_a_gateway_does_not_sign_off_for_another`

**Cost.** At a bank with several accounts, payments to a stopped gateway wait for their deadlines, as after a crash, until the bank signs off by itself.
