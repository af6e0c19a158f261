# S704: the advice for a loaded leg returns the wrong leg

**Status:** fixed

**Found by** an independent test of the running cluster, by a model.

**How it showed.** Two legs were loaded under one ID. `return` advised `--sender operator` for both, and with that flag it paid back the first.

**Cause.** The operator sends every loaded transfer, and its key stays with the first leg.

**Fix.** The advice names the debited bank of a loaded transfer. `return`, `post` and `void` refuse `--sender operator` if another leg was loaded under the ID. A bank that cannot see the debited account is told to give that account's bank.

**Test.** `the_advice_on_senders_tells_loaded_legs_apart`
