# Q6: a running payee stays signed off

**Status:** fixed

**Found by** an independent test of the clients, the commands and the gateways, by a model.

**How it showed.** The gateway was restarted while its line stalled. The old process's sign-off arrived after the new one's sign-on, and every payment got `AB08`.

**Cause.** It signed on once, and nothing orders two processes' controls.

**Fix.** A sign-off leaves a file until it is answered. For each such file, the next process watches the bank's state, and signs on once more. Signing on whenever the bank is signed off would have overruled the operator for good.

**Test.** `test_only_a_sign_off_that_may_be_its_own_is_undone`

**Cost.** Two reads a second while such a file exists. If the unanswered sign-off never arrives late, the next deliberate one is undone once, with a line in the log.
